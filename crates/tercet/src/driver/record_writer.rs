//! The write half of a connection (`journal/decisions/streams/write-through.md`).
//!
//! The connection's task owns it while it has records to write. In between, a stream's task can take it, and encrypt and write
//! its own chunk while that is in the CPU's cache. The chunk then wakes neither the driver nor the connection's task.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};

use tercet_proto::{ConnectionId, Endpoint, Record, Time};

use super::platform::StreamSocket;
use super::send_options::SendOptions;

thread_local! {
    /// The buffer for encrypted records. A connection holds it only during a write, so an idle one has no buffer.
    static RECORD_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct RecordWriter {
    pub connection: ConnectionId,
    /// Weak, so that no socket is closed under the partition's lock.
    socket: Weak<dyn StreamSocket>,
    options: SendOptions,
    /// What the kernel has retransmitted, and the endpoint does not know yet.
    retransmitted_bytes: u64,
    buffer: Vec<u8>,
    /// The part of `buffer` that the socket has not accepted.
    unwritten: Range<usize>,
    /// The socket reports an error only once.
    error: Option<io::Error>,
}

impl RecordWriter {
    pub(super) fn new(connection: ConnectionId, socket: &Arc<dyn StreamSocket>) -> Box<Self> {
        let (socket, options, buffer) = (Arc::downgrade(socket), SendOptions::default(), Vec::new());
        Box::new(Self { connection, socket, options, retransmitted_bytes: 0, buffer, unwritten: 0..0, error: None })
    }

    /// Returns the connection's next record. Requires [`Self::is_flushed`].
    pub(super) fn poll_record(&mut self, endpoint: &mut Endpoint) -> Option<Record> {
        if let byte_count @ 1.. = std::mem::take(&mut self.retransmitted_bytes) {
            endpoint.connection(self.connection).record_retransmissions(byte_count);
        }
        endpoint.connection(self.connection).poll_record()
    }

    /// Whether the socket has accepted the whole of the latest record.
    pub fn is_flushed(&self) -> bool {
        self.unwritten.is_empty()
    }

    /// Encrypts `record`, and writes as much as the socket accepts at once. Returns the record's length. Requires
    /// [`Self::is_flushed`].
    pub fn write_record(&mut self, now: Time, record: Record) -> usize {
        if let Some(socket) = self.socket.upgrade() {
            self.retransmitted_bytes += self.options.update_socket(&*socket, now, &record).unwrap_or(0);
        }
        self.buffer = RECORD_BUFFER.take();
        let length = record.seal(&mut self.buffer).len();
        self.unwritten = 0..length;
        if let Poll::Ready(result) = self.poll_flush(&mut Context::from_waker(Waker::noop())) {
            self.error = result.err();
        }
        length
    }

    /// Writes the rest of the latest record.
    pub(super) async fn flush(&mut self) -> io::Result<()> {
        self.error.take().map_or(Ok(()), Err)?;
        poll_fn(|context| self.poll_flush(context)).await
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.is_flushed() {
            let socket = self.socket.upgrade().ok_or(io::ErrorKind::NotConnected)?;
            self.unwritten.start += ready!(socket.poll_write(context, &self.buffer[self.unwritten.clone()]))?;
            if self.is_flushed() {
                RECORD_BUFFER.set(std::mem::take(&mut self.buffer));
            }
        }
        Poll::Ready(Ok(()))
    }
}
