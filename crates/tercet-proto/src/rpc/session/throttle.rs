//! Limits the memory of one session's replies, whose sizes are unknown before their handlers finish.
//!
//! While the unacknowledged replies exceed the session's share, no call starts, and the handlers of methods with large
//! results are not polled. A confirmed gift overrides both once it has waited for [`MAX_GIFT_DELAY`].

use std::collections::VecDeque;
use std::time::Duration;

use super::Context;
use crate::config::KIB;
use crate::lazy_box::LazyBox;
use crate::memory::RETRY_INTERVAL;
use crate::rpc::ids::CallName;
use crate::{Limit, LimitError, MethodName, Time};

/// A session may have this much unacknowledged even when the node is short of memory.
const MIN_REPLY_BYTES: usize = 16 * KIB;
/// `max_concurrent_calls_per_peer` smaller results fit `max_buffered_bytes_per_peer`, at their defaults.
pub(super) const LARGE_REPLY_BYTES: usize = 8 * KIB;
const MAX_LARGE_METHODS: usize = 16;
const MAX_GIFT_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Throttle {
    is_congested: bool,
    /// Since when calls have waited without any of them proceeding.
    stalled_since: Option<Time>,
    large_methods: LazyBox<VecDeque<MethodName>>,
    suspended: LazyBox<VecDeque<CallName>>,
}

impl Throttle {
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled_since.is_some()
    }

    pub fn is_delaying_gifts(&self, now: Time) -> bool {
        self.stalled_since.is_some_and(|since| since + MAX_GIFT_DELAY <= now)
    }

    /// Returns whether a call can start beside `running_count` others.
    #[inline]
    pub fn update(&mut self, context: &Context<'_>, running_count: usize) -> bool {
        self.is_congested = check_reply_memory(context, 1).is_err();
        let has_room = !self.is_congested
            && (running_count < context.config().max_concurrent_calls_per_peer || context.is_loopback());
        self.stalled_since = if has_room { None } else { self.stalled_since.or(Some(context.now())) };
        has_room
    }

    pub fn record_large_reply(&mut self, method: MethodName) {
        if !self.has_large_replies(&method) {
            self.large_methods.truncate(MAX_LARGE_METHODS - 1);
            self.large_methods.push_front(method);
        }
    }

    pub fn has_large_replies(&self, method: &MethodName) -> bool {
        self.large_methods.contains(method)
    }

    /// The handlers of a silent peer are left to finish, since they may hold what others need.
    pub fn suspends_handlers(&self, context: &Context<'_>) -> bool {
        self.is_congested && !context.link.is_suspect() && !context.peer.is_ended()
    }

    pub fn suspend(&mut self, call: CallName) {
        self.suspended.push_back(call);
    }

    #[inline]
    pub fn pop_resumable(&mut self, context: &Context<'_>) -> Option<CallName> {
        if self.suspended.is_empty() || self.suspends_handlers(context) {
            return None;
        }
        let call = self.suspended.pop_front();
        self.suspended.free_if_empty();
        call
    }

    /// Nothing reports that other sessions have freed memory, or that a resumed handler has gone back to waiting.
    pub fn next_deadline(&self, now: Time) -> Option<Time> {
        (self.is_stalled() || !self.suspended.is_empty()).then(|| now + RETRY_INTERVAL)
    }
}

/// Checks that the session's unacknowledged replies are below `multiple` times its share.
#[inline]
pub(super) fn check_reply_memory(context: &Context<'_>, multiple: usize) -> Result<(), LimitError> {
    // The buffer of the message channel takes up to twice its unacknowledged bytes.
    let byte_count = 2 * context.link.buffer_usage().message_bytes + context.streams.payload_bytes();
    if byte_count < MIN_REPLY_BYTES {
        return Ok(());
    }
    let maximum = context.config().max_buffered_bytes_per_peer;
    if byte_count >= multiple * maximum {
        return Limit::BufferedBytesPerPeer.check(byte_count + 1, maximum);
    }
    context.peer.account.check(0)
}
