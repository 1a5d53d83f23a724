//! The application's handles to streams. A handle exists before its stream has a session, and outlives that session.

use std::collections::VecDeque;
use std::task::Poll;

use bytes::Bytes;
use slotmap::SlotMap;

use super::buffer::RecvBuffer;
use super::{ChannelKey, StreamId};
use crate::io::SessionKey;
use crate::transfer::Direction;
use crate::{ClassId, MAX_CLASSES, StreamError, Timings};

/// The operations that [`Streams`](super::Streams) also has are for streams without a session.
#[derive(Default)]
pub(crate) struct StreamTable {
    handles: SlotMap<StreamId, Handle>,
    ready: VecDeque<StreamId>,
    /// The watched streams that have ended.
    ended: VecDeque<(StreamId, Timings)>,
    /// The bytes that streams and payloads have moved, by traffic class and direction.
    class_bytes: [[u64; 2]; MAX_CLASSES],
}

struct Handle {
    state: State,
    application: Application,
    declared_length: Option<u64>,
    /// Set when its channel ends.
    timings: Timings,
    is_watched: bool,
    /// Its source holds memory or a descriptor for as long as it waits.
    is_costly: bool,
    /// Its source runs no code of the application, so no handler can wait for it.
    is_self_contained: bool,
}

enum State {
    /// It has no channel yet, because its message waits. Holds the length that its source is expected to have.
    Unsent(Option<u64>),
    Open(SessionKey, ChannelKey),
    /// An incoming stream whose bytes have all arrived.
    Complete(RecvBuffer),
    Failed(StreamError),
}

#[derive(Clone, Copy, PartialEq)]
enum Application {
    Active,
    /// It got `Pending` and needs an event.
    Waiting,
    /// It has closed the handle, or the handle is a payload's.
    Absent,
}

impl StreamTable {
    /// Creates the sending end of a stream, to be put into one message.
    pub fn create(&mut self, expected_length: Option<u64>) -> StreamId {
        self.handles.insert(Handle {
            state: State::Unsent(expected_length),
            application: Application::Active,
            declared_length: None,
            timings: Timings::default(),
            is_watched: false,
            is_costly: false,
            is_self_contained: false,
        })
    }

    pub fn get_class_bytes(&self, class: ClassId, direction: Direction) -> u64 {
        self.class_bytes[class.get_index()][direction as usize]
    }

    pub fn count_transferred_bytes(&self) -> u64 {
        self.class_bytes.as_flattened().iter().sum()
    }

    pub(super) fn record_class_bytes(&mut self, class: ClassId, direction: Direction, byte_count: usize) {
        self.class_bytes[class.get_index()][direction as usize] += byte_count as u64;
    }

    pub fn mark_costly(&mut self, id: StreamId) {
        self.handles[id].is_costly = true;
    }

    /// Returns the length of an unsent stream that is costly, and otherwise 0.
    pub fn count_costly_bytes(&self, id: StreamId) -> u64 {
        match self.handles.get(id) {
            Some(&Handle { state: State::Unsent(Some(length)), is_costly: true, .. }) => length,
            _ => 0,
        }
    }

    pub fn set_declared_length(&mut self, id: StreamId, length: Option<u64>) {
        self.handles[id].declared_length = length;
    }

    pub fn get_declared_length(&self, id: StreamId) -> Option<u64> {
        self.handles.get(id)?.declared_length
    }

    pub fn len(&self) -> usize {
        self.handles.len()
    }

    pub fn find_session(&self, id: StreamId) -> Option<SessionKey> {
        self.find_channel(id).map(|(session, _)| session)
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty() || !self.ended.is_empty()
    }

    /// Returns a stream that has data or capacity, has ended, or has failed.
    pub fn pop_ready(&mut self) -> Option<StreamId> {
        self.ready.pop_front()
    }

    /// Returns a watched stream that has ended.
    pub fn pop_timings(&mut self) -> Option<(StreamId, Timings)> {
        self.ended.pop_front()
    }

    pub fn watch_timings(&mut self, id: StreamId) {
        self.handles[id].is_watched = true;
        if matches!(self.handles[id].state, State::Complete(_) | State::Failed(_)) {
            self.report_timings(id);
        }
    }

    pub fn read(&mut self, id: StreamId) -> Poll<Result<Option<Bytes>, StreamError>> {
        Poll::Ready(match &mut self.handles[id].state {
            State::Complete(buffer) => Ok(buffer.pop(usize::MAX)),
            State::Failed(error) => Err(error.clone()),
            State::Unsent { .. } | State::Open(..) => Err(StreamError::Stopped),
        })
    }

    pub fn poll_capacity(&mut self, id: StreamId) -> Poll<Result<usize, StreamError>> {
        self.check_failure(id)?;
        self.suspend(id)
    }

    pub fn check_failure(&self, id: StreamId) -> Result<(), StreamError> {
        if let State::Failed(error) = &self.handles[id].state { Err(error.clone()) } else { Ok(()) }
    }

    pub fn close(&mut self, id: StreamId) {
        match self.find_channel(id) {
            Some(_) => self.handles[id].application = Application::Absent,
            None => {
                self.report_timings(id);
                self.handles.remove(id);
            }
        }
    }

    pub fn fail(&mut self, id: StreamId, error: StreamError) {
        if let Some(Handle { state: State::Unsent { .. }, .. }) = self.handles.get(id) {
            self.end(id, Err(error));
        }
    }

    pub fn fail_unsent(&mut self, error: &StreamError) {
        for id in self.handles.keys().collect::<Vec<_>>() {
            self.fail(id, error.clone());
        }
    }

    pub(super) fn find_channel(&self, id: StreamId) -> Option<(SessionKey, ChannelKey)> {
        match self.handles.get(id)?.state {
            State::Open(session, key) => Some((session, key)),
            _ => None,
        }
    }

    /// Gives a stream its channel, and returns its expected length.
    pub(super) fn open(&mut self, id: StreamId, peer: SessionKey, key: ChannelKey) -> Result<Option<u64>, StreamError> {
        match self.handles.get(id).map(|handle| &handle.state) {
            Some(&State::Unsent(expected_length)) => {
                self.handles[id].state = State::Open(peer, key);
                self.wake(id);
                Ok(expected_length)
            }
            Some(State::Failed(error)) => Err(error.clone()),
            _ => Err(StreamError::Aborted("it failed before its message was sent".into())),
        }
    }

    /// Leaves the application the rest of a complete stream, or an error.
    pub(super) fn end(&mut self, id: StreamId, result: Result<RecvBuffer, StreamError>) {
        self.report_timings(id);
        let Some(handle) = self.handles.get_mut(id) else { return };
        if handle.application == Application::Absent {
            self.handles.remove(id);
            return;
        }
        // A writer that waits for its source has not got `Pending`, but must learn of a failure.
        if result.is_err() {
            handle.application = Application::Waiting;
        }
        handle.state = result.map_or_else(State::Failed, State::Complete);
        self.wake(id);
    }

    /// Precedes [`Self::end`] for a stream that has had a channel.
    pub(super) fn record_timings(&mut self, id: StreamId, timings: Timings) {
        if let Some(handle) = self.handles.get_mut(id) {
            handle.timings = timings;
        }
    }

    /// Returns the timings of a stream that has no channel.
    pub(super) fn find_timings(&self, id: StreamId) -> Timings {
        let find_unpolled = || self.ended.iter().find(|ended| ended.0 == id).map(|ended| ended.1);
        self.handles.get(id).map(|handle| handle.timings).or_else(find_unpolled).unwrap_or_default()
    }

    fn report_timings(&mut self, id: StreamId) {
        if let Some(handle) = self.handles.get_mut(id)
            && std::mem::take(&mut handle.is_watched)
        {
            self.ended.push_back((id, handle.timings));
        }
    }

    pub(super) fn suspend<T>(&mut self, id: StreamId) -> Poll<T> {
        self.handles[id].application = Application::Waiting;
        Poll::Pending
    }

    pub(super) fn is_waiting(&self, id: StreamId) -> bool {
        self.handles[id].application == Application::Waiting
    }

    pub fn mark_self_contained(&mut self, id: StreamId) {
        self.handles[id].is_self_contained = true;
    }

    /// Whether the application's own code may be waiting for the stream.
    pub fn is_awaited(&self, id: StreamId) -> bool {
        self.handles
            .get(id)
            .is_some_and(|handle| handle.application == Application::Waiting && !handle.is_self_contained)
    }

    /// Returns whether the application was waiting.
    pub(super) fn wake(&mut self, id: StreamId) -> bool {
        let application = &mut self.handles[id].application;
        let is_waiting = *application == Application::Waiting;
        if is_waiting {
            *application = Application::Active;
            self.ready.push_back(id);
        }
        is_waiting
    }
}
