//! Byte streams.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt};
use pyo3::prelude::*;
use tercet::__private::Upstream;
use tercet::FileOptions;
use tokio::io::{AsyncReadExt, AsyncWrite};

use crate::error::Error;
use crate::exit::extract_path;
use crate::interrupt::InterruptWatch;
use crate::operation::{NONE, Operation};
use crate::poll_slot::PollSlot;
use crate::read_queue::ReadQueue;
use crate::runtime::ensure_runtime;
use crate::save::{ReplacementFlag, Save, StopFunction, save_stream, spawn_stoppable};
use crate::time_slice::yield_if_due;
use crate::timings::StreamTracker;
use crate::upstream::{find_latest_reads, record_read};

pub const CONSUMED: Error = Error::Usage("the stream was already sent, read, saved or closed");

/// A sequence of bytes of any length, as an argument or result of a call. It can be sent or read once.
///
/// Iterate over it, with `for` or `async for`, to get its chunks. A truncated stream raises `StreamError`.
#[pyclass(module = "tercet", frozen)]
pub struct ByteStream {
    inner: PollSlot<tercet::ByteStream>,
    reads: ReadQueue,
    /// The number of bytes that its sender has declared, including those already read, or None.
    #[pyo3(get)]
    length: Option<u64>,
    is_received: bool,
    upstream: Option<Upstream>,
    /// A chunk may have been read, so the rest is not the whole stream.
    is_read: AtomicBool,
    /// Stops the `read_all` or `save` that has taken the stream.
    stop_consumer: OnceLock<StopFunction>,
}

impl ByteStream {
    pub fn from_received(stream: tercet::ByteStream) -> Self {
        Self { is_received: true, ..Self::from_local(stream) }
    }

    pub fn from_opened(result: io::Result<tercet::ByteStream>) -> Result<Self, Error> {
        result.map(Self::from_local).map_err(|error| Error::File(error.kind(), error.to_string()))
    }

    pub fn check_sendable(&self) -> Result<(), Error> {
        if self.is_received {
            return Err(Error::Usage("a received stream cannot be passed on; pass a reference to its source"));
        }
        self.inner.lock()?.as_ref().filter(|_| !self.is_read.load(Ordering::Relaxed)).map(drop).ok_or(CONSUMED)
    }

    pub fn take_inner(&self) -> Result<tercet::ByteStream, Error> {
        self.inner.take()?.ok_or(CONSUMED)
    }

    pub fn from_local(stream: tercet::ByteStream) -> Self {
        Self {
            upstream: stream.find_upstream(),
            length: stream.length(),
            inner: PollSlot::new(stream),
            is_received: false,
            reads: ReadQueue::new(),
            is_read: false.into(),
            stop_consumer: OnceLock::new(),
        }
    }

    /// `convert` gets the next chunk, or `None` after the last one.
    fn read_next<T>(&self, py: Python<'_>, convert: fn(Option<Bytes>) -> Result<T, Error>) -> PyResult<Operation>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        record_read(py, self.upstream.as_ref())?;
        let turn = yield_if_due(py)?;
        self.is_read.store(true, Ordering::Relaxed);
        // A local stream may read a file, which needs the runtime's thread pool.
        let runtime = if self.is_received { None } else { Some(ensure_runtime()?) };
        self.reads.create_read(py, &self.inner, turn, move |stream, context| {
            let _guard = runtime.map(|runtime| runtime.enter());
            let chunk = ready!(stream.as_mut().ok_or(CONSUMED)?.poll_next_unpin(context));
            Poll::Ready(convert(chunk.transpose().map_err(Error::from_stream)?))
        })
    }

    /// Runs `consumer` with [`spawn_stoppable`], and lets `close` stop it.
    fn spawn_consumer<T>(
        &self,
        consumer: impl Future<Output = Result<T, Error>> + Send + 'static,
        is_replaced: ReplacementFlag,
    ) -> io::Result<(Operation, StopFunction)>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let stop_error = Error::Stream("the stream was closed, or its `save` was cancelled".into());
        let (operation, stop) = spawn_stoppable(consumer, is_replaced, stop_error)?;
        Ok((operation, self.stop_consumer.get_or_init(|| stop).clone()))
    }
}

#[pymethods]
impl ByteStream {
    #[new]
    fn new(data: &[u8]) -> Self {
        Self::from_local(data.to_vec().into())
    }

    /// Opens a file as a stream. Its bytes do not pass through Python.
    ///
    /// `offset` and `length` select a range of a regular file. `immutable` declares that the file does not change until
    /// the stream ends: it is then read once instead of twice, and holds no descriptor while those are scarce.
    #[staticmethod]
    #[pyo3(signature = (path, *, offset = 0, length = None, immutable = false))]
    fn from_file(
        py: Python<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
        offset: u64,
        length: Option<u64>,
        immutable: bool,
    ) -> PyResult<Self> {
        let options = create_file_options(offset, length, immutable);
        if options != FileOptions::new() {
            let runtime = ensure_runtime()?;
            return Ok(Self::from_opened(py.detach(|| runtime.block_on(options.open(&path))))?);
        }
        let open_file = || {
            let file = File::open(&path)?;
            match file.metadata()? {
                metadata if metadata.is_dir() => Err(io::ErrorKind::IsADirectory.into()),
                metadata => Ok((file, !metadata.is_file())),
            }
        };
        let (file, is_pipe) = py.detach(open_file).map_err(|error| Error::from_file(&path, error))?;
        let stream = tercet::ByteStream::from_file(file);
        Ok(Self::from_local(if is_pipe { InterruptWatch::new(py)?.guard_end(stream) } else { stream }))
    }

    /// Returns a writer, and a stream of the bytes that are written to it. With a `length`, any other count fails it.
    #[staticmethod]
    #[pyo3(signature = (*, length = None))]
    fn pipe(length: Option<u64>) -> (ByteWriter, Self) {
        let (writer, stream) = tercet::ByteStream::pipe();
        let stream = if let Some(length) = length { stream.with_length(length) } else { stream };
        (ByteWriter { inner: PollSlot::new(writer), is_busy: Arc::default() }, Self::from_local(stream))
    }

    /// Reads the next chunk, or None after the last one.
    fn read_chunk(&self, py: Python<'_>) -> PyResult<Operation> {
        self.read_next(py, Ok)
    }

    /// Reads the rest of the stream into memory. Dropping the operation stops it.
    fn read_all(&self) -> PyResult<Operation> {
        let mut stream = self.take_inner()?;
        let read = async move {
            let mut data = Vec::new();
            stream.read_to_end(&mut data).await.map_err(Error::from_stream)?;
            Ok(data)
        };
        Ok(self.spawn_consumer(read, ReplacementFlag::default())?.0)
    }

    /// Writes the rest of the stream to a file, and returns the number of bytes.
    ///
    /// The file is created or replaced atomically, and only if the stream is complete. With `sync`, it is on disk
    /// when the operation completes. Dropping the operation, or cancelling or interrupting a wait, stops it.
    /// Once the file is replaced, a cancelled task gets the result, and is cancelled at its next `await`.
    #[pyo3(signature = (path, *, sync = true))]
    fn save(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
        sync: bool,
    ) -> PyResult<Py<Save>> {
        let path = std::path::absolute(&path).map_err(|error| Error::from_file(&path, error))?;
        let is_replaced = ReplacementFlag::default();
        let save = save_stream(self.take_inner()?, path, sync, is_replaced.clone());
        let (operation, stop) = self.spawn_consumer(save, is_replaced.clone())?;
        Save::create(py, operation.on_cancellation(move || stop()), is_replaced)
    }

    /// Returns a handle that tells where the stream's time went. Call it before the stream is sent or saved.
    pub fn track_timings(&self) -> Result<StreamTracker, Error> {
        Ok(self.inner.lock()?.as_ref().ok_or(CONSUMED)?.track_timings().into())
    }

    /// Discards the rest of the stream, which stops its sender. A read fails, as does a `save` that has not yet
    /// replaced its file.
    fn close(&self) {
        self.inner.clear();
        self.stop_consumer.get().inspect(|stop| stop());
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        let chunk = self.read_chunk(py)?.wait(py)?;
        Ok((!chunk.is_none(py)).then_some(chunk))
    }

    fn __aiter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __anext__(&self, py: Python<'_>) -> PyResult<Operation> {
        self.read_next(py, |chunk| chunk.ok_or(Error::EndOfIteration))
    }
}

pub fn create_file_options(offset: u64, length: Option<u64>, is_immutable: bool) -> FileOptions {
    let options = FileOptions::new().immutable(is_immutable);
    length.map_or(options.range(offset..), |length| options.range(offset..offset.saturating_add(length)))
}

/// The writing half of `ByteStream.pipe`. Unless `finish` completes, the receiver gets an error instead of the end.
#[pyclass(module = "tercet", frozen)]
pub struct ByteWriter {
    /// Dropping the writer fails the stream.
    inner: PollSlot<tercet::ByteWriter>,
    /// Set while a write is incomplete, so that no later write or `finish` can pass it, and for good by `finish`.
    is_busy: Arc<AtomicBool>,
}

impl ByteWriter {
    /// Returns a future that polls the writer with `poll`. Dropping it before its success fails the stream.
    fn start_write<F>(&self, mut poll: F) -> Result<impl Future<Output = Result<(), Error>> + use<F>, Error>
    where
        F: FnMut(&mut tercet::ByteWriter, &mut Context<'_>) -> Poll<io::Result<()>>,
    {
        if self.inner.lock()?.is_none() || self.is_busy.swap(true, Ordering::Relaxed) {
            return Err(Error::Usage("the ByteWriter has ended, or its previous write was not awaited"));
        }
        let guard = self.inner.clear_on_drop();
        let write = self.inner.clone().poll_value(move |writer, context| match writer {
            Some(writer) => poll(writer, context).map_err(Error::from_stream),
            None => Poll::Ready(Err(Error::Usage("the ByteWriter was aborted"))),
        });
        Ok(write.map(|result| result.map(|()| guard.disarm())))
    }
}

#[pymethods]
impl ByteWriter {
    /// Writes `data` when the receiver has capacity. Wait for each write before the next.
    fn write(&self, py: Python<'_>, data: &[u8]) -> PyResult<Operation> {
        let (chunk, is_busy) = (Bytes::copy_from_slice(data), self.is_busy.clone());
        let (upstream, turn) = (find_latest_reads(py)?.first().cloned(), yield_if_due(py)?);
        let write = self.start_write(move |writer, context| {
            upstream.as_ref().inspect(|upstream| upstream.record_read(context));
            pin!(writer.write_chunk(chunk.clone())).poll(context)
        })?;
        Ok(Operation::new(async move {
            turn.await;
            write.await?;
            is_busy.store(false, Ordering::Relaxed);
            Ok(NONE)
        }))
    }

    /// Ends the stream.
    fn finish(&self) -> PyResult<Operation> {
        let write = self.start_write(|writer, context| Pin::new(writer).poll_shutdown(context))?;
        Ok(Operation::spawn(write.map(|result| result.map(|()| NONE)))?)
    }

    /// Ends the stream with an error, unless `finish` has completed. A write in progress fails.
    fn abort(&self) {
        self.inner.clear();
    }
}
