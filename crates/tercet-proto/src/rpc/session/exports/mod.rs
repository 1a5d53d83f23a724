//! The references that the peer holds through one session, with the totals and indexes that derive from them.

mod dormant;
mod drain;
mod gift_sender;
mod inputs;
mod ledger;
mod ready;
mod recall;
mod redemption;
mod reply;
mod restart;
mod restoration;
mod teardown;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use self::drain::AwaitedCertificates;
pub(super) use self::drain::compute_last_issue;
use super::Context;
use super::drop_log::DROP_BYTES;
use super::export::{Export, ForkRequest, Source};
use super::usage::Usage;
use crate::lazy_box::LazyBox;
use crate::memory::{Quota, Resource};
use crate::rpc::audit::compare_counts;
use crate::rpc::call_queue::IncomingCall;
use crate::rpc::frame::ImportFrame;
use crate::rpc::ids::{CallName, ExportAddress, PlaceholderNumber, ReferenceNumber};
use crate::rpc::lifecycle::Phase;
use crate::small_map::SmallMap;
use crate::timers::RateLimiter;
use crate::{ClassId, ClassSet, Limit, LimitError, Time};

/// An export changes only through [`Self::update`].
#[derive(Default)]
pub(in crate::rpc) struct Exports {
    entries: SmallMap<ReferenceNumber, Box<Export>>,
    usage: Usage,
    ready: ready::ReadyExports,
    /// The traffic classes whose run queues name the session.
    pub run_queue_classes: ClassSet,
    delaying_gifts: LazyBox<BTreeSet<ReferenceNumber>>,
    teardown: Option<Box<teardown::Teardown>>,
    dormant: Option<Box<dormant::DormantExports>>,
    last_holder_number: ReferenceNumber,

    /// The gifts to the peer that this node must resolve.
    placeholders: LazyBox<BTreeMap<PlaceholderNumber, gift_sender::Placeholder>>,
    /// Counts the reference and placeholder numbers that this node has allocated.
    number_count: u64,
    pub(super) has_sent_placeholder: bool,

    pub ledger: ledger::Ledger,
    /// Gifts of promises whose calls have not arrived yet.
    early_forks: LazyBox<BTreeMap<(ReferenceNumber, ExportAddress), ForkRequest>>,
    /// While this node drains: the certificates that the peer may have issued, until they are redeemed or expired.
    awaited_certificates: Option<Box<AwaitedCertificates>>,
    /// The peer can still revoke gifts, which it can do only in this session.
    is_kept_open: bool,
    failure_reports: RateLimiter,
}

impl Exports {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    pub fn get(&self, number: ReferenceNumber) -> Option<&Export> {
        self.entries.get(&number).map(Box::as_ref)
    }

    /// Returns the call that would start next, if the session has no other queued call and no gift waits for it.
    #[inline(never)]
    pub(super) fn find_lone_call(&self) -> Option<(CallName, &IncomingCall)> {
        let reference =
            self.ready.iter().next().filter(|_| self.usage.queued_count == 1 && self.delaying_gifts.is_empty())?;
        let call = &self.get(reference)?.queue.peek_startable()?.call;
        Some((CallName { reference, position: call.position }, call))
    }

    pub fn iter(&self) -> impl Iterator<Item = (ReferenceNumber, &Export)> {
        self.entries.iter().map(|(&number, export)| (number, &**export))
    }

    #[inline]
    pub fn get_ready_classes(&self) -> ClassSet {
        self.ready.get_classes()
    }

    /// Returns the exports that a confirmed gift waits for.
    pub fn delaying_gifts(&self) -> &BTreeSet<ReferenceNumber> {
        &self.delaying_gifts
    }

    /// Whether `call` blocks its export, and a confirmed gift of another session waits for that.
    pub fn is_delaying_foreign_gift(&self, call: CallName) -> bool {
        let export = self.get(call.reference).filter(|export| export.has_foreign_fork());
        export.and_then(|export| export.queue.blocking_call()).is_some_and(|own| own.position == call.position)
    }

    /// Creates an export within the limits. `giver` is the quota of the node that gave the reference. The caller
    /// may complete the export, without changing its usage.
    pub fn insert(
        &mut self,
        context: &mut Context,
        number: ReferenceNumber,
        source: Source,
        giver: Option<&Quota>,
    ) -> Result<&mut Export, LimitError> {
        let mut permit = None;
        // Queued releases keep pace with new exports, and the peer may count on one.
        self.run_teardown_unit(context);
        if !context.is_loopback() {
            Limit::ReferencesPerPeer.check(self.len() + 1, context.config().max_references_per_peer)?;
            let giver = giver.or(context.peer.quota()).unwrap_or(&context.tables.node.quota);
            let quota = giver.open_child(context.peer.node_id);
            permit = Some(quota.acquire(Resource::References)?);
            context.peer.assign_quota(&quota)?;
        }
        let export = Export::new(context, number, source, permit);
        self.usage = self.usage + export.usage();
        Ok(self.entries.insert(number, Box::new(export)))
    }

    /// Applies `change` to an export if it exists, lets it advance, and removes it if it has ended.
    #[inline]
    pub fn update<'a, T>(
        &mut self,
        context: &mut Context<'a>,
        number: ReferenceNumber,
        change: impl FnOnce(&mut Export, &mut Context<'a>) -> T,
    ) -> Option<T> {
        let session_end = self.teardown.as_ref().and_then(|teardown| teardown.last_expiry);
        let session_end = session_end.map(|last_expiry| (last_expiry, self.list_pipelined_calls(number)));
        let export = &mut **self.entries.get_mut(&number)?;
        let (before, was_delaying_gift) = (export.usage(), export.forks.has_confirmed());
        let (blocked_bytes, previous_class) = (export.queue.count_blocked_bytes(), export.get_class());
        if let Some((last_expiry, pipelined_calls)) = session_end {
            export.abandon(context, last_expiry, &pipelined_calls);
        }
        let output = change(export, context);
        let object = self.dormant.as_ref().and(export.object.as_ref()).map(Arc::downgrade);
        let is_alive = export.advance(context);
        self.usage = self.usage - before + if is_alive { export.usage() } else { Usage::default() };
        context.peer.account.update_blocked_bytes(blocked_bytes, export.queue.count_blocked_bytes());
        if export.get_class() != previous_class && std::mem::take(&mut export.is_listed_as_ready) {
            self.ready.remove(number);
        }
        if export.is_ready() && !std::mem::replace(&mut export.is_listed_as_ready, true) {
            self.ready.push(number, export.get_class());
        }
        if export.forks.has_confirmed() != was_delaying_gift && !self.delaying_gifts.insert(number) {
            self.delaying_gifts.take_element(&number);
        }
        if !is_alive {
            self.remove_export(number, object);
        }
        Some(output)
    }

    pub fn count_blocked_bytes(&self) -> usize {
        self.entries.values().map(|export| export.queue.count_blocked_bytes()).sum()
    }

    pub fn update_running_call<T>(
        &mut self,
        context: &mut Context,
        name: CallName,
        change: impl FnOnce(&mut IncomingCall) -> T,
    ) -> Option<T> {
        self.update(context, name.reference, |export, _| export.queue.find_running(name.position).map(change))?
    }

    pub fn update_all<'a>(&mut self, context: &mut Context<'a>, change: impl Fn(&mut Export, &mut Context<'a>)) {
        for number in self.entries.iter().map(|(&number, _)| number).collect::<Vec<_>>() {
            self.update(context, number, &change);
        }
    }

    /// The next [`Self::update`] lists the export again if it is still ready.
    #[inline]
    pub fn pop_ready(&mut self, class: ClassId) -> Option<ReferenceNumber> {
        let number = self.ready.pop(class)?;
        self.entries.get_mut(&number).into_iter().for_each(|export| export.is_listed_as_ready = false);
        Some(number)
    }

    pub(super) fn count_drop_bytes(&self) -> usize {
        self.usage().drop_count as usize * DROP_BYTES
    }

    /// Tells a peer with references that this node will shut down. Others learn it with their next confirmation.
    pub fn announce_drain(&mut self, context: &mut Context) {
        if self.len() > 0 && !context.peer.is_ended() {
            context.send(&ImportFrame::Draining);
            self.awaited_certificates = Some(Box::new(AwaitedCertificates::await_report(context)));
        }
    }

    /// Whether a drain must wait for certificates of the peer. A session that has ended cannot report them.
    pub(super) fn awaits_certificates(&self, context: &Context) -> bool {
        match context.peer.is_ended() {
            true => context.tables.phase != Phase::Running && self.usage.retained_count > 0,
            false => self.awaited_certificates.as_ref().is_some_and(|awaited| !awaited.is_empty()),
        }
    }

    pub(super) fn is_awaiting_peer(&self) -> bool {
        !self.delaying_gifts.is_empty() || self.awaited_certificates.as_ref().is_some_and(|own| own.lacks_report())
    }

    pub fn is_busy(&self) -> bool {
        self.usage().call_count() > 0 || !self.placeholders.is_empty()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.usage().unreleased_count == 0 && !self.is_busy() && !self.is_kept_open
    }

    /// Returns when to call it again.
    #[inline]
    pub(super) fn advance(&mut self, context: &mut Context) -> Time {
        let has_work = self.ledger.continue_revocations(context) | self.continue_teardown(context);
        let teardown_at = if has_work { context.now() } else { self.renew_tokens(context) };
        self.ready.free_if_empty();
        let purge_at = self.ledger.purge(context.now(), context.config().certificate_ttl);
        let expiry = self.awaited_certificates.as_mut().and_then(|awaited| awaited.advance(&self.ledger, context));
        expiry.unwrap_or(Time::MAX).min(teardown_at).min(purge_at).min(self.expire_dormant_exports(context.now()))
    }

    /// The peer's certificates keep their objects alive until `last_expiry`, which is zero if they are void.
    pub(super) fn end(&mut self, context: &mut Context, last_expiry: Time) {
        let max_expiry = context.now() + context.config().certificate_ttl;
        if Time::ZERO < last_expiry && last_expiry < max_expiry {
            self.keep_dormant_exports(max_expiry);
        }
        (self.is_kept_open, self.placeholders, self.awaited_certificates) = Default::default();
        self.ledger.limit_revocations(redemption::compute_max_expiry(context));
        self.abandon_all(context, last_expiry);
        self.attach_early_forks(context);
    }

    pub fn audit(&self) -> Result<(), String> {
        let mut usage = Usage::default();
        for (number, export) in self.entries.iter() {
            let charged_bytes = export.queue.iter_calls().map(|call| call.charge).sum();
            compare_counts("bytes of an export's calls", export.queue.charged_bytes, charged_bytes)?;
            compare_counts("export delays a gift", self.delaying_gifts.contains(number), export.forks.has_confirmed())?;
            let is_listed = self.ready.iter().any(|listed| listed == *number);
            compare_counts("export is ready", is_listed && export.is_ready(), export.is_ready())?;
            usage = usage + export.usage();
        }
        compare_counts("usage of exports", self.usage, usage)
    }
}
