//! The initiators that a busy host has deferred (`journal/decisions/handoffs/overloaded-host.md`).
//!
//! The host drops their first messages, and invites each to repeat its message once the queue has room. An initiator that has
//! given up ignores the invitation, and so costs no handshake.

use std::collections::BTreeMap;
use std::hash::RandomState;
use std::time::Duration;

use hashlink::LinkedHashMap;

use super::retry::Receipt;
use crate::{NodeId, Time};

/// An initiator that has lost all of them may sleep until its deadline.
const MAX_INVITATION_COUNT: u8 = 3;

#[derive(Default)]
pub(super) struct Waitlist {
    /// The initiators of each class in order of arrival, by the prefix of the node ID. Peers choose it, so the hash is keyed.
    classes: BTreeMap<u64, LinkedHashMap<u64, Entry, RandomState>>,
    entry_count: usize,
    /// Until when each invited initiator keeps its priority, by class and prefix.
    invitations: LinkedHashMap<(u64, u64), Time, RandomState>,
    /// The invitations that may be repeated, and when each was sent.
    unanswered: LinkedHashMap<(u64, u64), (Time, Entry), RandomState>,
}

struct Entry {
    receipt: Receipt,
    listed_at: Time,
    /// Increases by one along the list.
    number: u64,
    invitation_count: u8,
}

/// Where an initiator stands in its class.
pub(super) struct Position {
    pub earlier_count: u64,
    pub listed_at: Time,
}

impl Waitlist {
    pub fn list_classes(&self) -> Vec<u64> {
        self.classes.keys().copied().collect()
    }

    pub fn class_count(&self) -> usize {
        self.classes.len()
    }

    pub fn has_class(&self, class: u64) -> bool {
        self.classes.contains_key(&class)
    }

    /// Returns when the first initiator of `class` was deferred.
    pub fn find_oldest_time(&self, class: u64) -> Option<Time> {
        Some(self.classes.get(&class)?.front()?.1.listed_at)
    }

    pub fn is_empty(&self) -> bool {
        self.classes.is_empty() && self.invitations.is_empty()
    }

    /// Adds `initiator` unless it is listed, so that a copy of its message keeps its position. Returns `None` if the list has
    /// `capacity` other entries.
    pub fn insert(
        &mut self,
        now: Time,
        class: u64,
        initiator: NodeId,
        receipt: Receipt,
        capacity: usize,
    ) -> Option<Position> {
        let is_listed = self.classes.get(&class).is_some_and(|entries| entries.contains_key(&initiator.prefix()));
        if !is_listed && self.entry_count + self.invitations.len() >= capacity {
            return None;
        }
        if !is_listed {
            self.push_entry(
                (class, initiator.prefix()),
                Entry { receipt, listed_at: now, number: 0, invitation_count: 0 },
            );
        }
        let entries = self.classes.get_mut(&class)?;
        let first_number = entries.front()?.1.number;
        let entry = entries.get_mut(&initiator.prefix())?;
        // A copy may be a replay from another address, but a new handshake may have replaced the listed one, and an
        // invitation needs a datagram address.
        if entry.receipt.session != receipt.session || entry.receipt.source.connection.is_some() {
            entry.receipt = receipt;
        }
        Some(Position { earlier_count: entry.number - first_number, listed_at: entry.listed_at })
    }

    /// Removes the first initiator of `class` that can still be served within `timeout`, and all before it.
    pub fn invite_next(&mut self, now: Time, class: u64, timeout: Duration) -> Option<Receipt> {
        let entries = self.classes.get_mut(&class)?;
        let (previous_count, max_wait) = (entries.len(), timeout - timeout / 16);
        let next = std::iter::from_fn(|| entries.pop_front()).find(|(_, entry)| now < entry.listed_at + max_wait);
        self.entry_count -= previous_count - entries.len();
        if entries.is_empty() {
            self.classes.remove(&class);
        }
        let (prefix, entry) = next?;
        self.invitations.insert((class, prefix), entry.listed_at + timeout);
        let (receipt, invitation_count) = (entry.receipt, entry.invitation_count + 1);
        if invitation_count < MAX_INVITATION_COUNT && receipt.source.connection.is_none() {
            self.unanswered.insert((class, prefix), (now, Entry { invitation_count, ..entry }));
        }
        Some(receipt)
    }

    /// Lists the initiators again that have ignored an invitation since `time`, which may have been lost. They go behind all
    /// others, since they may have given up.
    pub fn relist_unanswered(&mut self, time: Time) {
        if !self.classes.is_empty() {
            return;
        }
        while self.unanswered.front().is_some_and(|(_, &(invited_at, _))| invited_at <= time)
            && let Some((key, (_, entry))) = self.unanswered.pop_front()
        {
            self.invitations.remove(&key);
            self.push_entry(key, entry);
        }
    }

    pub fn has_unanswered(&self) -> bool {
        !self.unanswered.is_empty()
    }

    /// Returns whether `initiator` was invited.
    pub fn take_invitation(&mut self, class: u64, initiator: NodeId) -> bool {
        let key = (class, initiator.prefix());
        !self.invitations.is_empty()
            && self.invitations.remove(&key).inspect(|_| _ = self.unanswered.remove(&key)).is_some()
    }

    /// Removes an initiator that was admitted before its invitation.
    pub fn remove(&mut self, class: u64, initiator: NodeId) {
        let Some(entries) = self.classes.get_mut(&class) else { return };
        self.entry_count -= usize::from(entries.remove(&initiator.prefix()).is_some());
        if entries.is_empty() {
            self.classes.remove(&class);
        }
    }

    pub fn expire_invitations(&mut self, now: Time) {
        while self.invitations.front().is_some_and(|(_, &expiry)| expiry <= now) {
            self.invitations.pop_front().inspect(|(key, _)| _ = self.unanswered.remove(key));
        }
        if self.is_empty() {
            *self = Self::default();
        }
    }

    fn push_entry(&mut self, (class, prefix): (u64, u64), entry: Entry) {
        let entries = self.classes.entry(class).or_default();
        let number = entries.back().map_or(0, |(_, last)| last.number + 1);
        self.entry_count += usize::from(entries.insert(prefix, Entry { number, ..entry }).is_none());
    }
}
