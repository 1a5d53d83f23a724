//! The task of one TCP connection. It encrypts and decrypts records without the node's lock.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Duration;

use tercet_proto::{ConnectionId, Record, RecordReader, Time};
use tokio::sync::Notify;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::bulk::{Budget, QUANTUM_BYTES};
use super::platform::StreamSocket;
use super::unsent_limit::UnsentLimit;
use crate::shared::{Shared, State};

/// Covers what streams write after one pass of their own gate.
const UNGATED_WRITE_BYTES: usize = 3 * QUANTUM_BYTES;
/// How often the endpoint learns of the bytes of an incomplete packet.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

thread_local! {
    /// The buffer for encrypted records. A connection holds it only during a write, so an idle one has no buffer.
    static RECORD_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The driver's handle to a connection. Dropping it aborts the connection.
pub(crate) struct ConnectionState {
    writable: Arc<Notify>,
    is_shutdown_requested: bool,
    _abort_guard: DropGuard,
}

impl ConnectionState {
    pub(super) fn wake_writer(&self) {
        self.writable.notify_one();
    }

    pub(super) fn request_shutdown(&mut self) {
        self.is_shutdown_requested = true;
        self.wake_writer();
    }
}

pub(super) struct Connection {
    shared: Arc<Shared>,
    id: ConnectionId,
    writable: Arc<Notify>,
    aborted: CancellationToken,
    is_read_closed: AtomicBool,
}

impl Connection {
    pub(super) fn register(shared: &Arc<Shared>, state: &mut State, id: ConnectionId) -> Self {
        let writable = Arc::new(Notify::new());
        let aborted = CancellationToken::new();
        let _abort_guard = aborted.clone().drop_guard();
        let handle = ConnectionState { writable: writable.clone(), is_shutdown_requested: false, _abort_guard };
        state.connections.insert(id, handle);
        Self { shared: shared.clone(), id, writable, aborted, is_read_closed: AtomicBool::new(false) }
    }

    /// Serves the socket that `connect` returns until it closes or the endpoint aborts it.
    pub(super) async fn run(
        self,
        connect: impl Future<Output = io::Result<Box<dyn StreamSocket>>>,
        reader: RecordReader,
    ) {
        let serve = async { self.serve(&*connect.await?, reader).await };
        let Some(result) = self.aborted.run_until_cancelled(serve).await else { return };
        if let Err(error) = &result {
            self.shared
                .write_log(|| tercet_proto::log_line!(DEBUG, connection = ?self.id, %error, "connection failed"));
        }
        let is_refused = result.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
        self.shared.update(|state| {
            state.endpoint.connection(self.id).handle_disconnected(is_refused);
            state.connections.remove(&self.id)
        });
    }

    async fn serve(&self, socket: &dyn StreamSocket, reader: RecordReader) -> io::Result<()> {
        self.shared.update(|state| state.endpoint.connection(self.id).handle_connected());
        tokio::try_join!(self.read_records(socket, reader), self.write_records(socket)).map(drop)
    }

    async fn read_records(&self, socket: &dyn StreamSocket, mut reader: RecordReader) -> io::Result<()> {
        let mut budget = self.shared.gates.connections.create_budget(0);
        let mut reported_at = Time::ZERO;
        loop {
            poll_fn(|context| socket.poll_readable(context)).await?;
            budget.acquire().await;
            match socket.try_read(reader.prepare_buffer()) {
                Ok(0) => break,
                Ok(length) => {
                    reader.decrypt();
                    let now = self.shared.runtime.now();
                    if !reader.is_incomplete() || now >= reported_at + PROGRESS_INTERVAL {
                        reported_at = now;
                        self.deliver_records(&mut reader);
                    }
                    budget.record_operation(length);
                    if budget.is_exhausted() {
                        reader.shrink();
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    reader.shrink();
                    budget.reset(0);
                }
                Err(error) => return Err(error),
            }
        }
        self.is_read_closed.store(true, Relaxed);
        self.writable.notify_one();
        Ok(())
    }

    /// Wakes a stream's reader after the driver, so that it runs next on this thread, whose cache has the bytes.
    fn deliver_records(&self, reader: &mut RecordReader) {
        let waker = self.shared.update(|state| {
            state.endpoint.connection(self.id).handle_records(reader);
            state.endpoint.poll_ready_stream().and_then(|id| state.stream_wakers.remove(&id))
        });
        waker.into_iter().for_each(Waker::wake);
    }

    async fn write_records(&self, socket: &dyn StreamSocket) -> io::Result<()> {
        let mut budget = self.shared.gates.connections.create_budget(UNGATED_WRITE_BYTES);
        let mut unsent_limit = UnsentLimit::default();
        while let Some(record) = self.wait_for_record(&mut budget).await {
            let mut buffer = RECORD_BUFFER.take();
            let mut bytes = record.seal(&mut buffer);
            budget.record_operation(bytes.len());
            if let Some(byte_count) = unsent_limit.record_write(self.shared.runtime.now(), bytes.len()) {
                socket.set_unsent_limit(byte_count);
            }
            while !bytes.is_empty() {
                bytes = &bytes[poll_fn(|context| socket.poll_write(context, bytes)).await?..];
            }
            RECORD_BUFFER.set(buffer);
        }
        socket.shutdown()
    }

    /// Returns `None` when the write half must close.
    async fn wait_for_record(&self, budget: &mut Budget<'_>) -> Option<Record> {
        while !self.is_read_closed.load(Relaxed) {
            budget.acquire().await;
            let (record, is_shutdown_requested) = self.shared.update(|state| {
                let is_shutdown_requested = state.connections.get(&self.id).is_none_or(|own| own.is_shutdown_requested);
                (state.endpoint.connection(self.id).poll_record(), is_shutdown_requested)
            });
            if record.is_some() || is_shutdown_requested {
                return record;
            }
            budget.reset(UNGATED_WRITE_BYTES);
            self.writable.notified().await;
        }
        None
    }
}
