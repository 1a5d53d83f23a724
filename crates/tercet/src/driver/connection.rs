//! The task of one TCP connection. It encrypts and decrypts records without the node's lock.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;

use tercet_proto::{ConnectionId, Endpoint, Record, RecordReader, Time};
use tokio::sync::Notify;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::bulk::QUANTUM_BYTES;
use super::platform::StreamSocket;
use super::read_threshold::{PROGRESS_INTERVAL, ReadThreshold};
use super::record_writer::RecordWriter;
use crate::shared::{Shared, State};

/// Covers what streams write after one pass of their own gate.
const UNGATED_WRITE_BYTES: usize = 3 * QUANTUM_BYTES;

/// The driver's handle to a connection. Dropping it aborts the connection.
pub(crate) struct ConnectionState {
    writable: Arc<Notify>,
    /// Present while no task writes.
    idle_writer: Option<Box<RecordWriter>>,
    /// The connection's task has work, and waits for a stream's task to return the writer.
    is_writer_awaited: bool,
    is_shutdown_requested: bool,
    _abort_guard: DropGuard,
}

impl ConnectionState {
    pub(crate) fn wake_writer(&self) {
        self.writable.notify_one();
    }

    /// Lends the writer with the connection's next record, unless it is in use or the connection's task needs it.
    pub(crate) fn poll_record(&mut self, endpoint: &mut Endpoint) -> Option<(Box<RecordWriter>, Record)> {
        (!self.needs_task()).then_some(())?;
        let record = self.idle_writer.as_mut()?.poll_record(endpoint)?;
        self.idle_writer.take().zip(Some(record))
    }

    /// Returns whether it has woken the connection's task, which continues the writing.
    pub(crate) fn return_writer(&mut self, writer: Box<RecordWriter>) -> bool {
        self.idle_writer = Some(writer);
        self.needs_task().then(|| self.wake_writer()).is_some()
    }

    fn needs_task(&self) -> bool {
        self.is_writer_awaited
            || self.is_shutdown_requested
            || self.idle_writer.as_ref().is_some_and(|writer| !writer.is_flushed())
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
        let handle = ConnectionState {
            writable: writable.clone(),
            idle_writer: None,
            is_writer_awaited: false,
            is_shutdown_requested: false,
            _abort_guard,
        };
        state.connections.insert(id, handle);
        Self { shared: shared.clone(), id, writable, aborted, is_read_closed: AtomicBool::new(false) }
    }

    /// Serves the socket that `connect` returns until it closes or the endpoint aborts it.
    pub(super) async fn run(
        self,
        connect: impl Future<Output = io::Result<Box<dyn StreamSocket>>>,
        reader: RecordReader,
    ) {
        let serve = async { self.serve(&connect.await?.into(), reader).await };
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

    async fn serve(&self, socket: &Arc<dyn StreamSocket>, reader: RecordReader) -> io::Result<()> {
        self.shared.update(|state| state.endpoint.connection(self.id).handle_connected());
        tokio::try_join!(self.read_records(&**socket, reader), self.write_records(socket)).map(drop)
    }

    async fn read_records(&self, socket: &dyn StreamSocket, mut reader: RecordReader) -> io::Result<()> {
        let mut budget = self.shared.gates.connections.create_budget(0);
        let (mut reported_at, mut threshold) = (Time::ZERO, ReadThreshold::default());
        loop {
            threshold.wait_until_readable(socket, reader.count_missing_bytes()).await?;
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
        let waker = self.shared.update_lazily(|state| {
            let needs_driver = state.endpoint.connection(self.id).handle_records(reader);
            (state.endpoint.poll_ready_stream().and_then(|id| state.stream_wakers.remove(&id)), needs_driver)
        });
        waker.into_iter().for_each(Waker::wake);
    }

    async fn write_records(&self, socket: &Arc<dyn StreamSocket>) -> io::Result<()> {
        let mut budget = self.shared.gates.connections.create_budget(UNGATED_WRITE_BYTES);
        let mut own_writer = Some(RecordWriter::new(self.id, socket));
        while !self.is_read_closed.load(Relaxed) {
            budget.acquire().await;
            match self.shared.update_lazily(|state| self.poll_write_step(state, own_writer.take())) {
                WriteStep::Write(mut writer, record) => {
                    if let Some(record) = record {
                        budget.record_operation(writer.write_record(self.shared.runtime.now(), record));
                    }
                    writer.flush().await?;
                    own_writer = Some(writer);
                }
                WriteStep::Wait => {
                    budget.reset(UNGATED_WRITE_BYTES);
                    self.writable.notified().await;
                }
                WriteStep::Shutdown => break,
            }
        }
        socket.shutdown()
    }

    /// Also returns whether the driver must run.
    fn poll_write_step(&self, state: &mut State, own_writer: Option<Box<RecordWriter>>) -> (WriteStep, bool) {
        let Some(connection) = state.connections.get_mut(&self.id) else { return (WriteStep::Shutdown, true) };
        let writer = own_writer.or_else(|| connection.idle_writer.take());
        connection.is_writer_awaited = writer.is_none();
        let Some(mut writer) = writer else { return (WriteStep::Wait, false) };
        if !writer.is_flushed() {
            return (WriteStep::Write(writer, None), false);
        }
        match writer.poll_record(&mut state.endpoint) {
            Some(record) => (WriteStep::Write(writer, Some(record)), true),
            None if connection.is_shutdown_requested => (WriteStep::Shutdown, true),
            None => {
                connection.idle_writer = Some(writer);
                (WriteStep::Wait, false)
            }
        }
    }
}

enum WriteStep {
    /// Without a record, it finishes the one that a stream's task has begun.
    Write(Box<RecordWriter>, Option<Record>),
    Wait,
    Shutdown,
}
