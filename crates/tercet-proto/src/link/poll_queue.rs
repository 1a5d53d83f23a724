//! The order in which links are polled for datagrams.
//!
//! A program can make calls to thousands of peers at once. If the acknowledgements of the first replies waited behind the
//! remaining calls, those peers would retransmit (`journal/decisions/handoffs/overloaded-giver.md`).

use std::collections::VecDeque;

use crate::io::SessionKey;

/// Further messages with gifts keep their positions, so that they cannot starve the other requests.
const MAX_PRIORITIZED_GIFTS: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// This node starts an exchange, or repeats it.
    Request,
    /// The link has received a packet, or has to acknowledge one.
    Response,
}

/// The links that have changed since their last `poll_datagrams`. A link can occur twice; its second poll is harmless.
#[derive(Default)]
pub(crate) struct PollQueue {
    responses: VecDeque<SessionKey>,
    gifts: VecDeque<SessionKey>,
    requests: VecDeque<SessionKey>,
}

impl PollQueue {
    #[inline]
    pub(super) fn push(&mut self, key: SessionKey, priority: Priority) {
        match priority {
            Priority::Request => self.requests.push_back(key),
            Priority::Response => self.responses.push_back(key),
        }
    }

    #[inline]
    pub(super) fn push_gift(&mut self, key: SessionKey) {
        if self.gifts.back() != Some(&key) && self.gifts.len() < MAX_PRIORITIZED_GIFTS {
            self.gifts.push_back(key);
        }
    }

    /// Lets the link that was polled last send the rest of its window.
    #[inline]
    pub(super) fn push_front(&mut self, key: SessionKey) {
        self.responses.push_front(key);
    }

    #[inline]
    pub fn pop(&mut self) -> Option<SessionKey> {
        self.responses.pop_front().or_else(|| self.gifts.pop_front()).or_else(|| self.requests.pop_front())
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.responses.is_empty() && self.gifts.is_empty() && self.requests.is_empty()
    }

    #[inline]
    pub fn response_count(&self) -> usize {
        self.responses.len()
    }
}
