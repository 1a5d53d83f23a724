//! The driver's operations on a call.

use std::time::Duration;

use crate::rpc::partition::Partition;
use crate::*;

/// The operations on one outgoing call. They ignore a call that has ended.
pub struct CallHandle<'a> {
    pub(super) partition: &'a mut Partition,
    pub(super) id: CallId,
}

impl CallHandle<'_> {
    /// Changes the timeout of the call and its streams. It is a fixed deadline, unless the call has streams.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.partition.tables.calls.set_timeout(&mut self.partition.tables.outbox, self.id, timeout);
    }

    /// Declares that the program awaits the call, so that the host need not ask before it skips the call.
    pub fn mark_awaited(&mut self) {
        self.partition.tables.calls.mark_awaited(&mut self.partition.tables.outbox, self.id);
    }

    /// Declares that nobody reads the call's outcome. If the call cannot start, its reference breaks. A large result
    /// is not delivered.
    pub fn detach(&mut self) {
        self.partition.tables.calls.detach(&mut self.partition.tables.outbox, self.id);
    }

    /// Declares that the program has read the call's error, so that gifts made from now on may run without the call.
    pub fn mark_error_read(&mut self) {
        self.partition.tables.calls.take_unread_error(&mut self.partition.tables.outbox, self.id);
    }

    /// Returns the call's unread error and marks it as read, if later calls may run without the call. The error is
    /// available before its [`Event::CallEnded`] is polled.
    pub fn take_refusal(&mut self) -> Option<CallError> {
        self.partition.tables.calls.take_refusal(&mut self.partition.tables.outbox, self.id)
    }

    /// Stops waiting for a call and signals its handler. The call can start until its deadline.
    pub fn cancel(&mut self) {
        self.partition.tables.calls.cancel(&mut self.partition.tables.outbox, self.id);
        self.mark_error_read();
    }
}
