//! The state of a partition that belongs to no session.

mod bulk_methods;
mod message;
mod outbox;

use std::collections::VecDeque;
use std::sync::Arc;

use slotmap::SlotMap;

use self::bulk_methods::BulkMethods;
pub(in crate::rpc) use self::bulk_methods::DeferralTicket;
pub use self::message::PartitionMessage;
pub(super) use self::message::{ExportMessage, HolderMessage, ImportMessage, SessionMessage, Task};
pub(super) use self::outbox::Outbox;
use super::call_queue::SpareQueues;
use super::holder::{CallBudgets, Calls, HolderTimer, Recalls, Reference, Restorations, Revokers};
use super::lifecycle::{Phase, Restart};
use super::node::{NodeState, Object};
use crate::io::SessionKey;
use crate::rpc::ids::ReferenceNumber;
use crate::stream::StreamTable;
use crate::time::TimerSet;
use crate::timings::TimingTable;
use crate::{Config, Event, ReferenceError, ReferenceId, RejectReason, Time};

/// One `handle_timeout` handles this many timers of sessions and releases of exports. The others stay due, so that other
/// peers are served in between.
pub(super) const STEP_SIZE: usize = 64;

pub(super) struct Tables {
    pub now: Time,
    /// When the packet that is being handled reached this machine.
    pub arrival_time: Time,
    pub config: Arc<Config>,
    pub node: Arc<NodeState>,
    pub phase: Phase,
    pub restart: Restart,
    pub outbox: Outbox,

    pub references: SlotMap<ReferenceId, Reference>,
    pub calls: Calls,
    pub budgets: CallBudgets,
    pub revokers: Revokers,
    pub restorations: Restorations,
    pub recalls: Recalls,
    pub streams: StreamTable,
    pub holder_timers: TimerSet<HolderTimer>,
    /// The timers that are not in `holder_timers` yet, with the times at which they enter it.
    pub new_timers: VecDeque<(Time, HolderTimer)>,
    pub timings: TimingTable,

    pub timers: TimerSet<TimerKey>,
    pub bulk_methods: BulkMethods,
    /// How many more exports may be released in this step.
    pub teardown_budget: usize,
    pub spare_queues: SpareQueues,
    pub reports_dropped_calls: bool,
    #[cfg(test)]
    pub link_recorder: crate::rpc::tests::LinkRecorder,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TimerKey {
    Session(SessionKey),
    Export(SessionKey, ReferenceNumber),
}

impl Tables {
    pub(super) fn new(now: Time, config: Arc<Config>, node: Arc<NodeState>, outbox: Outbox) -> Self {
        Self {
            now,
            config,
            references: SlotMap::default(),
            budgets: CallBudgets::default(),
            holder_timers: TimerSet::default(),
            new_timers: VecDeque::new(),
            timings: TimingTable::default(),
            calls: Calls::default(),
            revokers: Revokers::default(),
            restorations: Restorations::default(),
            recalls: Recalls::default(),
            streams: StreamTable::default(),
            bulk_methods: BulkMethods::default(),
            timers: TimerSet::default(),
            teardown_budget: STEP_SIZE,
            spare_queues: SpareQueues::default(),
            arrival_time: now,
            outbox,
            node,
            phase: Phase::Running,
            restart: Restart::default(),
            reports_dropped_calls: false,
            #[cfg(test)]
            link_recorder: Default::default(),
        }
    }

    /// Answers for a session or an export that no longer exists.
    pub fn discard_message(&mut self, message: SessionMessage) {
        match message {
            SessionMessage::Export(_, ExportMessage::Confirm(object, ..)) => self.release_object(object),
            SessionMessage::Export(_, ExportMessage::Revoke(revocation)) => {
                self.outbox.acknowledge_revocation(revocation)
            }
            SessionMessage::Redeem(redemption) => {
                let error = Box::new(ReferenceError::InvalidCertificate);
                self.outbox.post_to_export(redemption.fork.address, ExportMessage::Refuse { error, is_proof: false });
            }
            SessionMessage::Resolve(_, offer) => self.outbox.discard_offer(*offer),
            _ => {}
        }
    }

    /// Returns whether the current step has room for the release of another export.
    pub fn take_teardown_unit(&mut self) -> bool {
        let has_room = self.teardown_budget > 0;
        self.teardown_budget -= usize::from(has_room);
        has_room
    }

    pub fn release_object(&mut self, object: Arc<Object>) {
        if let Some(Object { key, .. }) = Arc::into_inner(object) {
            self.outbox.emit(Event::ObjectReleased(key));
        }
    }

    pub fn report_dropped_call(&mut self, payload: &[u8], length: usize, reason: &RejectReason) {
        if self.reports_dropped_calls {
            self.outbox.emit(Event::CallDropped { payload: payload.to_vec(), length, reason: reason.clone() });
        }
    }
}
