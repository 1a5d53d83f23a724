//! What a program can declare about the file of a stream.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::ops::{Bound, RangeBounds};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use super::blocking::run_job;
use super::caller::Caller;
use super::descriptor::OpenFile;
use super::file::{FileReader, add_path};
use super::peer_semaphore::Demand;
use super::{ByteStream, Origin, Source};
use crate::Context;

/// Creates streams of a range of a file, or of a file that does not change.
///
/// ```
#[doc = include_str!("../../tests/doctest-prelude.txt")]
/// # let path = tempfile::NamedTempFile::new()?;
/// # std::fs::write(&path, "artifact")?;
/// let mut stream = tercet::FileOptions::new().range(4..).immutable(true).open(&path).await?;
/// assert_eq!(stream.length(), Some(4));
/// assert_eq!(stream.chunk().await?.unwrap(), "fact");
/// # Ok(()) });
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[must_use = "call `open` or `create_stream`"]
pub struct FileOptions {
    start: u64,
    end: Option<u64>,
    is_immutable: bool,
}

impl FileOptions {
    /// Returns the options of [`ByteStream::open`]: the whole of a file that may change.
    pub fn new() -> Self {
        Self::default()
    }

    /// Selects the bytes at these offsets of a regular file, which must have them all when it is opened. A range with an
    /// end declares the stream's [length](ByteStream::length).
    pub fn range(self, range: impl RangeBounds<u64>) -> Self {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(start) => start.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(end) => Some(end.saturating_add(1)),
            Bound::Excluded(&end) => Some(end),
            Bound::Unbounded => None,
        };
        Self { start, end, ..self }
    }

    /// Declares that the selected bytes of a regular file do not change until the stream ends, and that its path is not
    /// removed or replaced meanwhile. This declares the stream's [length](ByteStream::length) too.
    ///
    /// The file is then read once instead of twice. When descriptors are scarce, [`open`](Self::open) keeps none between
    /// reads, so any number of such streams can wait. **A change of the content is not detected.**
    pub fn immutable(self, is_immutable: bool) -> Self {
        Self { is_immutable, ..self }
    }

    /// Opens the file at `path`, like [`ByteStream::open`].
    pub async fn open(self, path: impl AsRef<Path>) -> io::Result<ByteStream> {
        self.open_as(Caller::find_current(), path.as_ref().into()).await
    }

    /// Like [`open`](Self::open) in the handler of `context`, for a task that the handler has spawned.
    pub async fn open_for_caller(self, context: &Context, path: impl AsRef<Path>) -> io::Result<ByteStream> {
        self.open_as(Some(Caller::new(context.node.shared(), context.caller, context.request_id)), path.as_ref().into())
            .await
    }

    /// Creates a stream of a regular file that is already open. It neither uses nor moves the file's position, so any
    /// number of streams can share one `Arc<File>`.
    pub fn create_stream(self, file: impl Into<Arc<File>>) -> io::Result<ByteStream> {
        let file = OpenFile::new(file);
        let metadata = file.metadata()?;
        self.create_reader(file, &metadata).map(create_stream)
    }

    async fn open_as(self, caller: Option<Caller>, path: Arc<Path>) -> io::Result<ByteStream> {
        // Outside a handler, only a file that can be closed again waits, since the program may need all at once.
        let local_demand = self.is_immutable.then_some(Demand { peer: None, request: None, count: 1 });
        let demand = caller.map(|caller| caller.create_demand(1)).or(local_demand);
        self.open_reader(demand, path.clone()).await.map(create_stream).map_err(|error| add_path(error, &path))
    }

    async fn open_reader(self, demand: Option<Demand>, path: Arc<Path>) -> io::Result<FileReader> {
        let create_reader = async |file, metadata: Metadata| match self == Self::default() {
            true => Ok(FileReader::new(file, Some(metadata))),
            // It reads such a file, which can block.
            false if metadata.len() == 0 => run_job(move |_| self.create_reader(file, &metadata)).await,
            false => self.create_reader(file, &metadata),
        };
        if let Some(demand) = demand {
            if let Some((file, metadata)) = OpenFile::open_unless_deadlocked(demand, path.clone()).await? {
                let mut reader = create_reader(file, metadata.clone()).await?;
                if self.is_immutable {
                    reader.release_descriptor(path, &metadata, demand);
                }
                return Ok(reader);
            }
            // A stream that a rename can fail is better than a call that is certain to time out.
            let metadata_path = path.clone();
            if run_job(move |_| metadata_path.metadata()).await?.is_file() {
                let (file, metadata) = OpenFile::reopen_path(demand, path.clone()).await?;
                let mut reader = create_reader(file, metadata.clone()).await?;
                if reader.release_descriptor(path.clone(), &metadata, demand) {
                    return Ok(reader);
                }
            }
        }
        let (file, metadata) = OpenFile::open_path(demand, path).await?;
        create_reader(file, metadata).await
    }

    fn create_reader(self, file: OpenFile, metadata: &Metadata) -> io::Result<FileReader> {
        let (Self { start, end, is_immutable }, length) = (self, metadata.len());
        if !metadata.is_file() {
            return Err(io::Error::new(ErrorKind::InvalidInput, "a range or an immutable file must be a regular file"));
        }
        if start > end.unwrap_or(length) || end > Some(length) {
            let end = end.map(|end| end.to_string()).unwrap_or_default();
            let message = format!("the range {start}..{end} is not within the file's {length} bytes");
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        // The files of /proc report a length of 0.
        if is_immutable && length == 0 && end.is_none() && file.read_at(&mut [0], 0)? > 0 && file.metadata()?.len() == 0
        {
            let message = "the file has more than its reported length of 0 bytes, so it cannot be declared immutable";
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        Ok(FileReader::for_range(file, metadata, start, end.or(is_immutable.then_some(length)), is_immutable))
    }
}

fn create_stream(reader: FileReader) -> ByteStream {
    let length = reader.end.and(reader.expected_length);
    let stream = ByteStream::new(Origin::Local(Source::File(Box::new(reader))));
    if let Some(length) = length { stream.with_length(length) } else { stream }
}
