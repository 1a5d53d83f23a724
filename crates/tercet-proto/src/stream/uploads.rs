//! A caller's operations on the streams of calls that nobody awaits, and that may wait long for their handlers.

use std::time::Duration;

use super::ChannelKey::Send;
use super::{StreamContext, StreamId, Streams};
use crate::Time;

impl<T: 'static> Streams<T> {
    /// Changes the timeout of an outgoing stream at this end only. Its receiver still ends it after its own.
    pub fn set_sender_timeout(&mut self, context: &StreamContext, id: StreamId, timeout: Duration) {
        if let Some((channels, (_, key @ Send(_)))) = self.channels.as_mut().zip(context.table.find_channel(id)) {
            channels.progress.set_timeout(key, timeout);
        }
    }

    /// Returns when a channel of the same queue as `id` was last read or waited for the link. Being parked is neither.
    pub fn find_queue_progress(&self, context: &StreamContext, id: StreamId) -> Option<Time> {
        self.channels.as_ref()?.progress.find_queue_restart_time(context.table.find_channel(id)?.1)
    }
}
