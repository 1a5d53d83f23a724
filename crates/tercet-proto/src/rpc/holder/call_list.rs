//! The unanswered calls of one reference, in order.

use std::ops::Range;

use super::call::Call;
use super::call_entries::{CallEntries, SpareLists};
use super::truncation::Truncation;
use crate::rpc::failed_fences::{FailedFences, FenceRange};
use crate::rpc::ids::{DependencyRelease, Fence, Position};
use crate::{CallId, MethodName, Time};

/// Beyond this, an unsent gift that has outlasted so many drops fails at a restart.
const MAX_FENCE_RANGES: usize = 1024;

/// A position without an entry belongs to a call that was answered or dropped.
#[derive(Default)]
pub(in crate::rpc) struct CallList {
    /// The first `sent_count` were sent.
    entries: CallEntries,
    sent_count: usize,
    pub(super) byte_count: usize,
    pub next_position: Position,
    /// No call before it lacks an outcome.
    first_pending: Position,
    /// The entries without a dependency release.
    required_count: usize,
    /// No call or conditional fence has followed the latest dependency release.
    has_new_dependency_release: bool,
    /// The calls that never run and whose errors the program has not read.
    pub unread_drop_count: usize,
    pub truncation: Option<Box<Truncation>>,
    /// The end of the latest gift's fence.
    pub(super) last_fence: Position,
    /// The position after the last call that was removed unsent.
    gap_end: Position,
    pub(super) has_drops: bool,
    /// The position of the latest detached call. The host is told which earlier calls are awaited.
    pub(super) last_detached: Position,
    /// A drop discards it if no unsent gift can depend on a call.
    pub(super) lost_calls: Option<Box<LostCalls>>,
    /// The last answer, or the last progress of a channel that has ended.
    pub progress_at: Time,
    /// The host's report that the calls from a position on wait for a call of a method.
    pub blocker: Option<Box<(Position, MethodName)>>,
}

/// What a host's successor does not know: which unsent gifts require a call that was dropped, or has no answer.
#[derive(Default)]
pub(super) struct LostCalls {
    fences: FailedFences,
    /// The end of the positions of ended sessions. The current host judges the later fences.
    end: Position,
}

impl CallList {
    #[inline]
    pub(super) fn push(&mut self, spare: &mut SpareLists, id: CallId, charge: usize) {
        self.entries.push(spare, (self.next_position, id));
        self.next_position = self.next_position.next();
        self.byte_count += charge;
        self.required_count += 1;
        self.has_new_dependency_release = false;
    }

    #[inline]
    pub(super) fn remove(&mut self, spare: &mut SpareLists, call: &Call) {
        let Some(index) = self.find_index(call.position) else { return };
        self.entries.remove(spare, index);
        match index < self.sent_count {
            true => self.sent_count -= 1,
            false => self.gap_end = self.gap_end.max(call.position.next()),
        }
        self.byte_count -= call.charge;
        self.required_count -= usize::from(call.terms.get_dependency_release() == DependencyRelease::NONE);
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn sent(&self) -> impl DoubleEndedIterator<Item = CallId> {
        self.entries[..self.sent_count].iter().map(|entry| entry.1)
    }

    pub fn unsent(&self) -> impl DoubleEndedIterator<Item = CallId> {
        self.entries[self.sent_count..].iter().map(|entry| entry.1)
    }

    pub fn first_unsent(&self) -> Option<CallId> {
        self.entries.get(self.sent_count).map(|entry| entry.1)
    }

    pub fn find_sent(&self, position: Position) -> Option<CallId> {
        self.find_index(position).filter(|&index| index < self.sent_count).map(|index| self.entries[index].1)
    }

    /// Returns the first sent call from `position` on.
    pub(super) fn find_sent_from(&self, position: Position) -> Option<CallId> {
        let index = self.entries.partition_point(|entry| entry.0 < position);
        (index < self.sent_count).then(|| self.entries[index].1)
    }

    /// Returns the sent calls at `positions`.
    pub(super) fn list_sent(&self, positions: Range<Position>) -> impl Iterator<Item = CallId> {
        let sent = &self.entries[..self.sent_count];
        let entries = sent[sent.partition_point(|entry| entry.0 < positions.start)..].iter();
        entries.take_while(move |entry| entry.0 < positions.end).map(|entry| entry.1)
    }

    pub(super) fn mark_sent(&mut self) {
        debug_assert!(self.sent_count < self.entries.len());
        self.sent_count += 1;
    }

    pub(super) fn mark_all_unsent(&mut self) {
        (self.sent_count, self.blocker) = (0, None);
    }

    /// The caller must send the result to the host before any later call or fence.
    pub fn create_dependency_release(&mut self, is_listed: bool) -> DependencyRelease {
        self.required_count -= usize::from(is_listed);
        self.has_new_dependency_release = true;
        DependencyRelease { last_fence: self.last_fence }
    }

    pub(super) fn create_fence(&mut self) -> Fence {
        if self.unread_drop_count > 0 || self.truncation.is_some() {
            return Fence::FAILED;
        }
        let is_conditional = self.required_count > 0;
        // The host reaches an unused position only after those updates, and tells this gift from the ones before them.
        if is_conditional && std::mem::take(&mut self.has_new_dependency_release) {
            self.next_position = self.next_position.next();
        }
        self.last_fence = self.next_position;
        Fence { end: self.next_position, is_conditional }
    }

    /// Forgets what the host of an ended session was told, or has reported. The next gift sends a `Skip`, since a new
    /// export knows none of the earlier positions.
    pub(super) fn record_new_export(&mut self) {
        (self.gap_end, self.blocker, self.has_drops) = (self.next_position, None, false);
        self.truncation.iter_mut().for_each(|truncation| truncation.is_announced = false);
        self.lost_calls.iter_mut().for_each(|lost_calls| lost_calls.end = self.next_position);
    }

    /// From the next export on, fails the gifts that require `call`.
    pub(super) fn record_lost_call(&mut self, call: &Call) {
        let dependency_release = self.create_dependency_release(false).min(call.terms.get_dependency_release());
        if call.position < dependency_release.last_fence {
            let fences = &mut self.lost_calls.get_or_insert_default().fences;
            fences.insert(FenceRange { position: call.position, dependency_release });
            fences.limit_length(MAX_FENCE_RANGES);
        }
    }

    #[inline]
    pub(super) fn follows_lost_call(&self, fence: Fence) -> bool {
        self.lost_calls.as_deref().is_some_and(|lost| fence.end <= lost.end && lost.fences.contains(fence))
    }

    /// Returns what [`Self::create_fence`] would, if that has no effect and no call is under way.
    pub(super) fn find_idle_fence(&self) -> Option<Fence> {
        let is_idle = self.is_empty() && self.unread_drop_count == 0 && self.truncation.is_none();
        (is_idle && self.last_fence == self.next_position)
            .then_some(Fence { end: self.last_fence, is_conditional: false })
    }

    /// Returns the position of the first call without an outcome, or else of the next call.
    pub fn find_first_pending(&mut self, is_pending: impl Fn(CallId) -> bool) -> Position {
        let mut entries = self.entries[self.entries.partition_point(|entry| entry.0 < self.first_pending)..].iter();
        self.first_pending = entries.find(|entry| is_pending(entry.1)).map_or(self.next_position, |entry| entry.0);
        self.first_pending
    }

    /// Returns the position before which the host must not wait for a call, because a gift would wait with it.
    pub fn find_skip_position(&self) -> Position {
        let end =
            self.truncation.as_ref().map_or(self.last_fence, |truncation| truncation.position.min(self.last_fence));
        self.entries.get(self.sent_count).map_or(self.next_position, |entry| entry.0).min(end)
    }

    /// Whether the host cannot confirm a gift before it has an unsent call.
    #[inline]
    pub fn has_unsent_before_gift(&self) -> bool {
        self.entries.get(self.sent_count).is_some_and(|entry| entry.0 < self.last_fence)
    }

    pub fn get_last_fence(&self) -> Position {
        self.last_fence
    }

    /// Whether a call after the latest gift was never sent.
    pub fn has_gap(&self) -> bool {
        self.last_fence < self.gap_end
    }

    pub fn find_blocker(&self, position: Position) -> Option<String> {
        self.blocker.as_deref().filter(|blocker| blocker.0 <= position).map(|blocker| blocker.1.to_string())
    }

    fn find_index(&self, position: Position) -> Option<usize> {
        if self.entries.first()?.0 == position {
            return Some(0);
        }
        self.entries.binary_search_by_key(&position, |entry| entry.0).ok()
    }
}
