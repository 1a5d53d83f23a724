//! Byte streams.

use std::fs::{File, Permissions};
use std::future::poll_fn;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::task::Poll;

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use pyo3::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use crate::error::Error;
use crate::fork::Slot;
use crate::operation::{NONE, Operation};
use crate::runtime::ensure_runtime;

const CONSUMED: Error = Error::Usage("the stream was already sent, saved, closed or passed to a reader");

/// A sequence of bytes of any length, as an argument or result of a call. It can be sent or read once.
///
/// Iterate over it, with `for` or `async for`, to get its chunks. A truncated stream raises `StreamError`.
#[pyclass(module = "tercet", frozen)]
pub struct ByteStream {
    inner: Slot<tercet::ByteStream>,
    is_received: bool,
}

impl ByteStream {
    pub fn from_received(stream: tercet::ByteStream) -> Self {
        Self { is_received: true, ..Self::from_local(stream) }
    }

    pub fn check_sendable(&self) -> Result<(), Error> {
        if self.is_received {
            return Err(Error::Usage("a received stream cannot be passed on; pass a reference to its source"));
        }
        self.inner.lock()?.as_ref().map(drop).ok_or(CONSUMED)
    }

    pub fn take_inner(&self) -> Result<tercet::ByteStream, Error> {
        self.inner.lock()?.take().ok_or(CONSUMED)
    }

    pub fn from_local(stream: tercet::ByteStream) -> Self {
        Self { inner: Slot::new(stream), is_received: false }
    }

    fn read_next(&self) -> io::Result<impl Future<Output = Result<Option<Bytes>, Error>> + use<>> {
        let inner = self.inner.clone();
        // A local stream may read a file, which needs the runtime's thread pool.
        let runtime = if self.is_received { None } else { Some(ensure_runtime()?) };
        Ok(poll_fn(move |context| {
            let _guard = runtime.map(|runtime| runtime.enter());
            match &mut *inner.lock()? {
                Some(stream) => stream.poll_next_unpin(context).map(Option::transpose).map_err(Error::from_stream),
                None => Poll::Ready(Err(CONSUMED)),
            }
        }))
    }
}

#[pymethods]
impl ByteStream {
    #[new]
    fn new(data: &[u8]) -> Self {
        Self::from_local(data.to_vec().into())
    }

    /// Opens a file as a stream. Its bytes do not pass through Python.
    #[staticmethod]
    fn from_file(py: Python<'_>, path: PathBuf) -> Result<Self, Error> {
        let open_file = || match File::open(&path)? {
            file if file.metadata()?.is_dir() => Err(io::ErrorKind::IsADirectory.into()),
            file => Ok(file),
        };
        let file = py.detach(open_file).map_err(|error| Error::from_file(&path, error))?;
        Ok(Self::from_local(tercet::ByteStream::from_file(file)))
    }

    /// Returns a writer, and a stream of the bytes that are written to it.
    #[staticmethod]
    fn pipe() -> (ByteWriter, Self) {
        let (writer, stream) = tercet::ByteStream::pipe();
        (ByteWriter { inner: Slot::new(writer) }, Self::from_local(stream))
    }

    /// Reads the next chunk, or None after the last one.
    fn read_chunk(&self) -> io::Result<Operation> {
        self.read_next().map(Operation::new)
    }

    /// Reads the rest of the stream into memory.
    fn read_all(&self) -> PyResult<Operation> {
        let mut stream = self.take_inner()?;
        Ok(Operation::spawn(async move {
            let mut data = Vec::new();
            stream.read_to_end(&mut data).await.map_err(Error::from_stream)?;
            Ok(data)
        })?)
    }

    /// Writes the rest of the stream to a file, and returns the number of bytes.
    ///
    /// The file is created or replaced atomically, and only if the stream is complete. With `sync`, it is on disk
    /// when the operation completes.
    #[pyo3(signature = (path, *, sync = true))]
    fn save(&self, path: PathBuf, sync: bool) -> PyResult<Operation> {
        let stream = self.take_inner()?;
        Ok(Operation::spawn(async move { block_in_place(|| save_stream(stream, &path, sync)) })?)
    }

    /// Discards the rest of the stream, which stops its sender.
    fn close(&self) {
        self.inner.clear();
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        let chunk = self.read_chunk()?.wait(py)?;
        Ok((!chunk.is_none(py)).then_some(chunk))
    }

    fn __aiter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __anext__(&self) -> io::Result<Operation> {
        Ok(Operation::new(self.read_next()?.map(|chunk| chunk?.ok_or(Error::EndOfIteration))))
    }
}

fn save_stream(mut stream: tercet::ByteStream, path: &Path, sync: bool) -> Result<u64, Error> {
    let to_file_error = |error| Error::from_file(path, error);
    let path = path.canonicalize().or_else(|_| std::path::absolute(path)).map_err(to_file_error)?;
    if path.exists() && !path.is_file() {
        return Err(to_file_error(io::Error::other("not a regular file")));
    }
    let directory = path.parent().unwrap_or(&path);
    let permissions = path.metadata().map_or(Permissions::from_mode(0o666), |metadata| metadata.permissions());
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory).map_err(to_file_error)?;
    let mut byte_count = 0;
    while let Some(chunk) = Handle::current().block_on(stream.chunk()).map_err(Error::from_stream)? {
        file.write_all(&chunk).map_err(to_file_error)?;
        byte_count += chunk.len() as u64;
    }
    let sync_file = |file: &File| if sync { file.sync_all() } else { Ok(()) };
    sync_file(file.as_file()).map_err(to_file_error)?;
    file.persist(&path).map_err(|failure| to_file_error(failure.error))?;
    File::open(directory).and_then(|directory| sync_file(&directory)).map_err(to_file_error)?;
    Ok(byte_count)
}

/// The writing half of `ByteStream.pipe`. Unless `finish` completes, the receiver gets an error instead of the end.
#[pyclass(module = "tercet", frozen)]
pub struct ByteWriter {
    /// A write holds the writer until it completes, so no later write or `finish` can pass it.
    inner: Slot<tercet::ByteWriter>,
}

impl ByteWriter {
    fn take_inner(&self) -> Result<tercet::ByteWriter, Error> {
        self.inner.lock()?.take().ok_or(Error::Usage("the ByteWriter has ended, or its previous write was not awaited"))
    }
}

#[pymethods]
impl ByteWriter {
    /// Writes `data` when the receiver has capacity. Wait for each write before the next.
    fn write(&self, data: &[u8]) -> PyResult<Operation> {
        let (mut writer, inner, chunk) = (self.take_inner()?, self.inner.clone(), Bytes::copy_from_slice(data));
        Ok(Operation::new(async move {
            writer.write_chunk(chunk).await.map_err(Error::from_stream)?;
            *inner.lock()? = Some(writer);
            Ok(NONE)
        }))
    }

    /// Ends the stream.
    fn finish(&self) -> PyResult<Operation> {
        let mut writer = self.take_inner()?;
        Ok(Operation::spawn(async move { writer.shutdown().map_ok(|()| NONE).map_err(Error::from_stream).await })?)
    }

    /// Ends the stream with an error.
    fn abort(&self) {
        self.inner.clear();
    }
}
