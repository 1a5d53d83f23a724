//! Where a blob's bytes are kept.

use std::borrow::Borrow;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use tokio_util::sync::CancellationToken;

/// Bytes that can be read and written at any offset, for a blob that is neither a file nor in memory.
///
/// The methods are called from several threads at once. A fetch writes only verified bytes, in any order and possibly
/// twice, and reads them back to serve other recipients. Whatever is read is verified again before it is sent.
pub trait Storage: Send + Sync + 'static {
    /// Fills `buffer` with the bytes from `offset` on.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Stores `data` at `offset`. A storage that is only hosted need not implement it.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        Err(io::Error::new(ErrorKind::Unsupported, format!("cannot write {} bytes at offset {offset}", data.len())))
    }

    /// Returns whether the other methods can wait, as for a disk. They then run on tokio's blocking threads.
    fn may_block(&self) -> bool {
        true
    }
}

/// `F` is a file, or owns one.
pub(crate) struct FileStorage<F> {
    file: Arc<F>,
    /// The offset in the file of the storage's first byte.
    start: u64,
}

impl<F> FileStorage<F> {
    pub fn with_offset(file: Arc<F>, start: u64) -> Self {
        Self { file, start }
    }
}

impl<F: Borrow<File> + Send + Sync + 'static> Storage for FileStorage<F> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        F::borrow(&self.file).read_exact_at(buffer, self.start + offset)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        F::borrow(&self.file).write_all_at(data, self.start + offset)
    }
}

/// A buffer that is written until it is frozen.
pub(crate) struct MemoryStorage(RwLock<Buffer>);

enum Buffer {
    Writable(Vec<u8>),
    Frozen(Bytes),
}

impl MemoryStorage {
    pub fn with_length(length: u64) -> io::Result<Self> {
        // `vec!` leaves the pages untouched, but aborts the process if the allocation fails.
        let length = usize::try_from(length).map_err(|_| ErrorKind::OutOfMemory)?;
        Vec::<u8>::new().try_reserve_exact(length)?;
        Ok(Self(RwLock::new(Buffer::Writable(vec![0; length]))))
    }

    pub fn from_bytes(bytes: Bytes) -> Self {
        Self(RwLock::new(Buffer::Frozen(bytes)))
    }

    pub fn freeze(&self) -> Bytes {
        let mut buffer = self.0.write();
        let bytes = match &mut *buffer {
            Buffer::Writable(vector) => std::mem::take(vector).into(),
            Buffer::Frozen(bytes) => bytes.clone(),
        };
        *buffer = Buffer::Frozen(bytes.clone());
        bytes
    }
}

impl Storage for MemoryStorage {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        let buffer = self.0.read();
        let bytes: &[u8] = match &*buffer {
            Buffer::Writable(vector) => vector,
            Buffer::Frozen(bytes) => bytes,
        };
        output.copy_from_slice(&bytes[offset as usize..][..output.len()]);
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        match &mut *self.0.write() {
            Buffer::Writable(vector) => vector[offset as usize..][..data.len()].copy_from_slice(data),
            Buffer::Frozen(_) => return Err(ErrorKind::Unsupported.into()),
        }
        Ok(())
    }

    fn may_block(&self) -> bool {
        false
    }
}

/// Runs `job` on one of tokio's blocking threads.
pub(crate) async fn run_blocking<T: Send + 'static, E: From<io::Error> + Send + 'static>(
    job: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, E> {
    tokio::task::spawn_blocking(job).await.map_err(io::Error::from)?
}

/// Like [`run_blocking`], but cancels the job's token when this future is dropped.
pub(crate) async fn run_cancellable<T: Send + 'static, E: From<io::Error> + Send + 'static>(
    job: impl FnOnce(&CancellationToken) -> Result<T, E> + Send + 'static,
) -> Result<T, E> {
    let cancellation = CancellationToken::new();
    let _guard = cancellation.clone().drop_guard();
    run_blocking(move || job(&cancellation)).await
}
