//! Whether a session's transfers wait for the transfer scheduler of either node.

use std::time::Duration;

use super::timeout::ReportInterval;
use super::{StreamContext, StreamFrame};
use crate::Time;

#[derive(Default)]
pub(super) struct QueueStatus {
    queued_since: Option<Time>,
    /// The value of the last `TransfersQueued` frame that was sent.
    is_reported: bool,
    is_queued_at_peer: bool,
    /// A shorter wait is not reported.
    report_interval: ReportInterval,
}

impl QueueStatus {
    pub fn is_queued(&self) -> bool {
        self.queued_since.is_some() || self.is_queued_at_peer
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.queued_since.filter(|_| !self.is_reported).map(|since| since + self.report_interval.duration())
    }

    pub fn record_timeout(&mut self, timeout: Duration) {
        self.report_interval.record_timeout(timeout);
    }

    pub fn handle_report(&mut self, is_queued: bool) {
        self.is_queued_at_peer = is_queued;
    }

    /// Reads this node's schedulers, and tells the peer when a long wait starts or ends.
    pub fn observe_schedulers(&mut self, context: &mut StreamContext) {
        let (now, key) = (context.link.now(), context.link.key());
        let is_queued = context.link.transfers().is_some_and(|transfers| transfers.is_queued(key));
        self.queued_since = is_queued.then(|| self.queued_since.unwrap_or(now));
        let is_long_wait = self.queued_since.is_some_and(|since| now >= since + self.report_interval.duration());
        if std::mem::replace(&mut self.is_reported, is_long_wait) != is_long_wait {
            context.send_frame(StreamFrame::TransfersQueued(is_long_wait));
        }
    }
}
