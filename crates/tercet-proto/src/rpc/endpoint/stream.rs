//! The driver's operations on a stream.

use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use crate::rpc::partition::Partition;
use crate::*;

/// The operations on one end of a byte stream.
pub struct StreamHandle<'a> {
    pub(super) partition: &'a mut Partition,
    pub(super) id: StreamId,
}

impl StreamHandle<'_> {
    /// Reports that a new stream's source holds its own copy of all bytes, or a descriptor that no limit covers. While the
    /// node's link is full, it defers the calls of a method that returns such streams.
    pub fn mark_costly(&mut self) {
        self.partition.tables.streams.mark_costly(self.id);
    }

    /// Returns how many bytes [`StreamHandle::write`] accepts now. Other streams of the session wait for that write, or
    /// for [`StreamHandle::reserve_capacity`].
    pub fn poll_capacity(&mut self) -> Poll<Result<usize, StreamError>> {
        self.partition.update_stream(self.id, |streams, context| streams.poll_capacity(context, self.id))
    }

    /// Declares the length of a stream that is not in a message yet. The driver must write that many bytes, or abort it.
    pub fn set_declared_length(&mut self, length: Option<u64>) {
        self.partition.tables.streams.set_declared_length(self.id, length);
    }

    /// Returns the length that the stream's sender has declared. A stream of another length ends its session.
    pub fn get_declared_length(&self) -> Option<u64> {
        self.partition.tables.streams.get_declared_length(self.id)
    }

    /// Reports that the stream's source is pending, and holds `byte_count` bytes meanwhile. The stream keeps that capacity
    /// even without credit, so that the source's read completes. Returns the error of a stream that has ended.
    pub fn reserve_capacity(&mut self, byte_count: usize) -> Result<(), StreamError> {
        self.partition.update_stream(self.id, |streams, context| streams.reserve(context, self.id, byte_count));
        self.partition.tables.streams.check_failure(self.id)
    }

    /// Sends a prefix of `chunk` without copying it. Ready once `chunk` is empty.
    pub fn write(&mut self, chunk: &mut Bytes) -> Poll<Result<(), StreamError>> {
        self.partition.update_stream(self.id, |streams, context| streams.write(context, self.id, chunk));
        if chunk.is_empty() {
            Poll::Ready(Ok(()))
        } else {
            self.partition.tables.streams.poll_capacity(self.id).map_ok(drop)
        }
    }

    /// Like [`StreamHandle::write`], for at most the bytes of one record. Ready once it has sent any.
    pub fn write_record(&mut self, chunk: &mut Bytes) -> Poll<Result<(), StreamError>> {
        match self.partition.update_stream(self.id, |streams, context| streams.write_record(context, self.id, chunk)) {
            Poll::Ready(()) => Poll::Ready(Ok(())),
            Poll::Pending => self.partition.tables.streams.poll_capacity(self.id).map_ok(drop),
        }
    }

    /// Returns the connection whose records the stream's writer should take itself, because they are large and no other stream
    /// of the session waits. The endpoint needs no poll until that writer waits for its source or for capacity.
    pub fn find_write_through_connection(&mut self) -> Option<ConnectionId> {
        self.partition
            .update_stream(self.id, |streams, context| streams.find_write_through_connection(context, self.id))
    }

    /// Whether the bookkeeping after a read can wait for the timeout of an earlier poll, which is near.
    pub fn can_defer_poll(&mut self) -> bool {
        let key = self.partition.tables.streams.find_session(self.id);
        key.and_then(|key| self.partition.with_session(key, |session| session.can_defer_poll())) == Some(true)
    }

    /// Ends a stream after its last byte, or aborts it with the source's error. An empty stream must first have had capacity.
    pub fn finish(&mut self, result: Result<(), String>) {
        match result {
            Ok(()) => self.partition.update_stream(self.id, |streams, context| streams.finish(context, self.id)),
            Err(cause) => self.partition.fail_stream(self.id, StreamError::Aborted(error::truncate_text(cause))),
        }
    }

    /// Declares that the source runs no code of the application, so that no handler can wait for the stream.
    pub fn mark_self_contained(&mut self) {
        self.partition.tables.streams.mark_self_contained(self.id);
    }

    /// Returns the next bytes, or `None` after the last one.
    pub fn read(&mut self) -> Poll<Result<Option<Bytes>, StreamError>> {
        self.partition.update_stream(self.id, |streams, context| streams.read(context, self.id))
    }

    /// Like [`StreamHandle::read`], but the sender learns only at [`StreamHandle::close`] that the reading has ended.
    pub fn read_without_closing(&mut self) -> Poll<Result<Option<Bytes>, StreamError>> {
        self.partition.update_stream(self.id, |streams, context| streams.read_without_closing(context, self.id))
    }

    /// Records that the application has used part of a chunk that it read earlier.
    pub fn record_progress(&mut self) {
        self.partition.update_stream(self.id, |streams, context| streams.record_progress(context, self.id));
    }

    /// Records that a stream to which the application relays this one made progress `age` ago. It does not count if the
    /// reader waits for bytes.
    pub fn record_relay_progress(&mut self, age: Duration) {
        self.partition.update_stream(self.id, |streams, context| streams.record_relay_progress(context, self.id, age));
    }

    /// Records that the source has made progress without producing bytes. Both ends count it as a wait in a queue.
    pub fn record_source_progress(&mut self) {
        self.partition.update_stream(self.id, |streams, context| streams.record_source_progress(context, self.id));
    }

    /// Returns the time from which the timeout counts, if the stream is open.
    pub fn find_timeout_start(&mut self) -> Option<Time> {
        self.partition.update_stream(self.id, |streams, context| streams.find_timeout_start(context, self.id))
    }

    /// Returns where the time of the stream went, or has gone so far. A closed stream has timings until its
    /// [`Event::StreamEnded`] is polled.
    pub fn compute_timings(&mut self) -> Timings {
        self.partition.update_stream(self.id, |streams, context| streams.compute_timings(context, self.id))
    }

    /// Requests one [`Event::StreamEnded`], also for a stream that has ended or is never sent.
    pub fn watch_timings(&mut self) {
        self.partition.tables.streams.watch_timings(self.id);
    }

    /// Gives up a stream. An unfinished outgoing stream is aborted.
    pub fn close(&mut self) {
        self.partition.update_stream(self.id, |streams, context| streams.close(context, self.id));
    }
}
