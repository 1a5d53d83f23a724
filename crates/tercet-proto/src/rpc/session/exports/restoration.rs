//! Renews the peer's restore tokens, and accepts those of earlier incarnations.

use std::ops::{Bound, Range};

use super::{Context, Exports};
use crate::config::KIB;
use crate::rpc::ids::ReferenceNumber;
use crate::rpc::session::export::{Source, send_token};
use crate::rpc::session::issuing::start_period;
use crate::{Event, ReferenceError, Time};

/// A renewal waits for the peer's acknowledgement after this many bytes, which count against the limit of its frames.
const MAX_BATCH_BYTES: u64 = 128 * KIB as u64;

impl Exports {
    /// The export opens once its object is loaded, unless its rights have ended by then.
    #[cold]
    pub(super) fn start_restoration(
        &mut self,
        context: &mut Context,
        number: ReferenceNumber,
        token: &[u8],
    ) -> Result<(), ReferenceError> {
        let (node, holder) = (context.tables.node.clone(), context.peer.node_id);
        let state = node.stored_state.get().ok_or(ReferenceError::RestoreRefused)?;
        let (claims, mut rights) = state.restore_rights(context.now(), holder, token)?;
        let giver = node.quota.open_path(&claims.quota);
        rights.restore_classes(&node.classes, &claims.classes.0);
        self.insert(context, number, Source::Restoration, Some(&giver))?.request_object(
            context,
            claims.object_key,
            rights,
        );
        Ok(())
    }

    #[cold]
    pub(super) fn expedite_restoration(
        &mut self,
        context: &mut Context,
        number: ReferenceNumber,
        token: &[u8],
    ) -> Option<()> {
        self.update(context, number, |export, _| export.expedite_load()).filter(|&is_first| is_first)?;
        let holder = context.peer.node_id;
        let claims = context.tables.node.stored_state.get()?.keys.open_token(holder, token)?;
        context.tables.outbox.emit(Event::LoadExpedited(Box::new((holder, claims.object_key))));
        Some(())
    }

    /// Returns when to call it again.
    #[inline]
    pub(super) fn renew_tokens(&mut self, context: &mut Context) -> Time {
        match &context.peer.extras.token_issuer {
            // A renewal would restart the linger of an idle session.
            Some(issuer) if !context.peer.is_ended() && !self.is_idle() => {
                let due_at = issuer.compute_renewal_time(context.tables);
                if context.now() < due_at { due_at } else { self.continue_renewal(context) }
            }
            _ => Time::MAX,
        }
    }

    #[cold]
    fn continue_renewal(&mut self, context: &mut Context) -> Time {
        let issuer = context.peer.extras.token_issuer.as_ref();
        let mut next = issuer.and_then(|issuer| issuer.next_renewal).or_else(|| {
            start_period(context);
            self.entries.find_key(..)
        });
        let Range { start: acknowledged_end, end: step_start } = context.link.get_unacknowledged_messages();
        let batch = context.peer.extras.token_issuer.as_ref().filter(|issuer| acknowledged_end < issuer.batch_end);
        let mut batch_bytes = batch.map_or(0, |issuer| issuer.batch_bytes);
        let mut end = step_start;
        while let Some(number) = next.filter(|_| batch_bytes < MAX_BATCH_BYTES && context.tables.take_teardown_unit()) {
            self.get(number).inspect(|export| send_token(context, export, number));
            let token_start = std::mem::replace(&mut end, context.link.get_unacknowledged_messages().end);
            batch_bytes += end - token_start;
            next = self.entries.find_key((Bound::Excluded(number), Bound::Unbounded));
        }
        let Some(issuer) = context.peer.extras.token_issuer.as_mut() else { return Time::MAX };
        (issuer.next_renewal, issuer.batch_bytes) = (next, batch_bytes);
        if end > step_start {
            issuer.batch_end = end;
        }
        // Each acknowledgement lets the session advance.
        if next.is_some() && batch_bytes >= MAX_BATCH_BYTES {
            return Time::MAX;
        }
        issuer.compute_renewal_time(context.tables).max(context.tables.now)
    }
}
