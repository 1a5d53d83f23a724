//! The unanswered calls of one reference, in order.

use std::collections::VecDeque;

use crate::rpc::ids::{Fence, Position};
use crate::rpc::spare::SpareBuffers;
use crate::{CallId, MethodName, Time};

pub(super) type Entry = (Position, CallId);

/// A position without an entry belongs to a call that was answered or dropped.
#[derive(Default)]
pub(super) struct CallList {
    /// The first `sent_count` were sent.
    entries: VecDeque<Entry>,
    sent_count: usize,
    byte_count: usize,
    next_position: Position,
    /// No call before it lacks an outcome.
    first_pending: Position,
    /// No later gift depends on a call before it.
    first_required: Position,
    /// The calls that never run and whose errors the program has not read.
    unread_drop_count: usize,
    /// The end of the latest gift's fence.
    last_fence: Position,
    known_drop_count: u64,
    /// The last answer, or the last progress of a channel that has ended.
    progress_at: Time,
    /// The host's report that the calls from a position on wait for a call of a method.
    blocker: Option<Box<(Position, MethodName)>>,
}

impl CallList {
    #[inline]
    pub fn push(&mut self, spare: &mut SpareBuffers<Entry>, id: CallId, charge: usize) {
        spare.supply(&mut self.entries).push_back((self.next_position, id));
        self.next_position = self.next_position.next();
        self.byte_count += charge;
    }

    #[inline]
    pub fn remove(&mut self, spare: &mut SpareBuffers<Entry>, position: Position, charge: usize) {
        let Some(index) = self.find_index(position) else { return };
        self.entries.remove(index);
        self.sent_count -= usize::from(index < self.sent_count);
        self.byte_count -= charge;
        // A giver holds many references that it rarely calls.
        if self.entries.is_empty() {
            spare.reclaim(&mut self.entries);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn next_position(&self) -> Position {
        self.next_position
    }

    pub fn progress_at(&self) -> Time {
        self.progress_at
    }

    pub fn sent(&self) -> impl DoubleEndedIterator<Item = Entry> {
        self.entries.range(..self.sent_count).copied()
    }

    pub fn unsent(&self) -> impl DoubleEndedIterator<Item = Entry> {
        self.entries.range(self.sent_count..).copied()
    }

    #[inline]
    pub fn first_unsent(&self) -> Option<Entry> {
        self.entries.get(self.sent_count).copied()
    }

    #[inline]
    pub fn find_sent(&self, position: Position) -> Option<CallId> {
        self.find_index(position).filter(|&index| index < self.sent_count).map(|index| self.entries[index].1)
    }

    pub fn mark_sent(&mut self) {
        debug_assert!(self.sent_count < self.entries.len());
        self.sent_count += 1;
    }

    pub fn mark_all_unsent(&mut self) {
        (self.sent_count, self.blocker) = (0, None);
    }

    #[inline]
    pub fn record_answer(&mut self, now: Time, is_dropped: bool) {
        if is_dropped {
            self.known_drop_count += 1;
        } else {
            (self.progress_at, self.blocker) = (now, None);
        }
    }

    pub fn record_progress(&mut self, time: Time) {
        self.progress_at = self.progress_at.max(time);
    }

    pub fn has_drops(&self) -> bool {
        self.known_drop_count > 0
    }

    pub fn add_unread_drop(&mut self) {
        self.unread_drop_count += 1;
    }

    pub fn remove_unread_drop(&mut self) {
        self.unread_drop_count -= 1;
    }

    /// `is_required` selects the calls without which the gift must not run.
    pub fn create_fence(&mut self, is_required: impl Fn(CallId) -> bool) -> Fence {
        if self.unread_drop_count > 0 {
            return Fence::failed(self.next_position);
        }
        self.last_fence = self.next_position;
        self.first_required = self.find_position(self.first_required, &is_required);
        let first_pending = self.first_required;
        let abandoned_mask = self
            .list_entries_from(first_pending)
            .map(|(position, id)| (position.0 - first_pending.0, id))
            .take_while(|&(offset, _)| offset < u64::BITS.into())
            .filter(|&(_, id)| !is_required(id))
            .fold(0, |mask, (offset, _)| mask | (1 << offset));
        Fence { end: self.next_position, first_pending, known_drop_count: self.known_drop_count, abandoned_mask }
    }

    /// Returns the position of the first call without an outcome, or else of the next call.
    pub fn find_first_pending(&mut self, is_pending: impl Fn(CallId) -> bool) -> Position {
        self.first_pending = self.find_position(self.first_pending, is_pending);
        self.first_pending
    }

    fn find_position(&self, start: Position, is_selected: impl Fn(CallId) -> bool) -> Position {
        self.list_entries_from(start).find(|entry| is_selected(entry.1)).map_or(self.next_position, |entry| entry.0)
    }

    fn list_entries_from(&self, start: Position) -> impl Iterator<Item = Entry> {
        self.entries.range(self.entries.partition_point(|entry| entry.0 < start)..).copied()
    }

    pub fn precedes_gift(&self, position: Position) -> bool {
        position < self.last_fence
    }

    pub fn set_blocker(&mut self, blocker: Option<(Position, MethodName)>) {
        self.blocker = blocker.map(Box::new);
    }

    pub fn find_blocker(&self, position: Position) -> Option<String> {
        self.blocker.as_deref().filter(|blocker| blocker.0 <= position).map(|blocker| blocker.1.to_string())
    }

    #[inline]
    fn find_index(&self, position: Position) -> Option<usize> {
        if self.entries.front()?.0 == position {
            return Some(0);
        }
        self.entries.binary_search_by_key(&position, |entry| entry.0).ok()
    }
}
