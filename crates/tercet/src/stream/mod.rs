//! Byte streams as arguments and results.

mod blocking;
mod buffer;
mod caller;
mod counted;
mod descriptor;
mod descriptor_budget;
mod destination;
mod disk_queue;
mod file;
mod file_check;
mod file_options;
mod file_writer;
mod peer_semaphore;
mod receiver;
mod relay;
mod release;
mod save;
mod sender;
mod source;
mod writeback;
mod writer;

use std::fs::File;
use std::io;
use std::path::Path;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures_core::Stream;
use parking_lot::Mutex;
use tercet_proto::StreamId;
use tokio::io::{AsyncBufRead, AsyncRead, ReadBuf};

pub(crate) use self::caller::Caller;
use self::counted::CountedSource;
pub(crate) use self::descriptor::OpenFile;
pub use self::destination::Destination;
pub(crate) use self::disk_queue::report_synchronization;
pub use self::file_options::FileOptions;
use self::file_writer::FileWriter;
pub use self::peer_semaphore::PeerSemaphore;
use self::receiver::{Progress, Receiver};
pub use self::relay::Upstream;
pub(crate) use self::release::ChunkReleaser;
pub use self::save::PreparedSave;
pub(crate) use self::sender::spawn_sender;
pub(crate) use self::source::Source;
pub use self::writeback::Writeback;
pub use self::writer::ByteWriter;
use crate::context::{CallLifetime, ParentWatch};
use crate::disk::DurableFile;
use crate::telemetry::{Trace, observe_stream, track_stream};
use crate::{Node, StreamTracker};

/// A sequence of bytes of any length, as an argument or result of a call.
///
/// The source is read only as fast as the receiver reads, so memory does not depend on the length. A stream that is
/// truncated ends in an error, never in end-of-file; the [`io::Error`] of a received stream wraps a
/// [`StreamError`](crate::StreamError). Dropping a received stream stops its sender.
///
/// A stream fails once it has made no progress for its call's timeout. Time spent behind other streams of the same
/// reference, or in a node's queue of transfers, does not count. For a stream that may stay quiet, such as a log, make
/// the call with `.timeout(Duration::MAX)`.
///
/// A received stream cannot be sent on as it is, because its bytes would be relayed. Pass a reference to its source, or
/// relay it explicitly with [`ByteStream::from_stream`]. That also sends the rest of a stream that was partially read. The
/// progress of the relay's receiver then restarts the timeout of the received stream too, as it does if one task copies one stream
/// to a [`pipe`](Self::pipe). If a task joins several streams in a pipe, or the data passes through a channel between tasks,
/// give the calls that it comes from no timeout.
///
/// ```
/// use tercet::ByteStream;
///
/// #[tercet::interface]
/// trait Store {
///     async fn put(&self, data: ByteStream) -> Result<u64, String>;
/// }
///
/// struct NullStore;
///
/// impl Store for NullStore {
///     async fn put(&self, mut data: ByteStream) -> Result<u64, String> {
///         tokio::io::copy_buf(&mut data, &mut tokio::io::sink()).await.map_err(|error| error.to_string())
///     }
/// }
///
#[doc = include_str!("../../tests/doctest-prelude.txt")]
/// let store = StoreRef::new(&node, NullStore);
/// assert_eq!(store.put(ByteStream::from_reader(&b"artifact"[..])).await??, 8);
/// # Ok(()) });
/// ```
#[derive(derive_more::Debug)]
#[debug("ByteStream {{ .. }}")]
pub struct ByteStream(Box<Inner>);

struct Inner {
    /// Serialization takes the source through a shared reference.
    origin: Mutex<Origin>,
    length: Option<u64>,
    /// The rest of a chunk that was read partially.
    unread: Bytes,
    /// Whether a local source has returned any bytes.
    is_read: bool,
    progress: Progress,
    /// The address of the waker of the latest read.
    reader_address: usize,
    tracker: OnceLock<StreamTracker>,
}

enum Origin {
    Local(Source),
    Remote(Arc<Receiver>),
    Sent,
}

impl ByteStream {
    /// Creates a stream of the bytes of `reader`. A read error reaches the receiver as an error.
    pub fn from_reader(reader: impl AsyncRead + Send + 'static) -> Self {
        Self::new(Origin::Local(Source::Reader { reader: Box::pin(reader), allocator: Default::default() }))
    }

    /// Opens the file at `path`, and creates a stream of its bytes, as [`from_file`](Self::from_file) does. [`FileOptions`]
    /// selects a range, or declares the file immutable.
    ///
    /// In a handler, it waits while the caller's streams hold their share of the process's file descriptors: a third of
    /// them, if no other peer holds any, and up to seven eighths if the caller reads none. The wait counts against the call's timeout.
    /// If the caller closes none for 5 s, the stream opens its file for each read, and fails if that is renamed or removed.
    ///
    /// ```
    #[doc = include_str!("../../tests/doctest-prelude.txt")]
    /// # let directory = tempfile::tempdir()?;
    /// # let (input, output) = (directory.path().join("input"), directory.path().join("output"));
    /// # std::fs::write(&input, "artifact")?;
    /// let stream = ByteStream::open(&input).await?;
    /// assert_eq!(stream.save(&output).await?, 8);
    /// # Ok(()) });
    /// ```
    pub async fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        FileOptions::new().open(path).await
    }

    /// Creates a stream of the bytes of `file`, from its current position. It includes what is appended before its
    /// end is read, and fails if the file was truncated or rewritten meanwhile. To tell these apart, the file is read a second time;
    /// [`FileOptions::immutable`] avoids that. A new modification time at
    /// the same length, as from `touch`, also fails the stream, since it looks like an overwrite that is still under way.
    ///
    /// The stream advances the position, and fails if a [clone](File::try_clone) moves it meanwhile. Streams that overlap
    /// must each [`open`](Self::open) the file.
    pub fn from_file(file: File) -> Self {
        let metadata = file.metadata().ok();
        Self::new(Origin::Local(Source::File(Box::new(file::FileReader::new(OpenFile::new(file), metadata)))))
    }

    /// Creates a stream from chunks, without copying them. Chunk boundaries are not preserved.
    pub fn from_stream(stream: impl Stream<Item = io::Result<Bytes>> + Send + 'static) -> Self {
        Self::new(Origin::Local(Source::Stream(Box::pin(stream))))
    }

    /// Creates a stream of the bytes that are written to the returned writer.
    ///
    /// ```
    #[doc = include_str!("../../tests/doctest-prelude.txt")]
    /// use tokio::io::AsyncWriteExt;
    ///
    /// let (mut writer, mut stream) = ByteStream::pipe();
    /// tokio::spawn(async move {
    ///     writer.write_all(b"log line").await?;
    ///     writer.shutdown().await
    /// });
    /// assert_eq!(stream.chunk().await?.unwrap(), "log line");
    /// assert_eq!(stream.chunk().await?, None);
    /// # Ok(()) });
    /// ```
    pub fn pipe() -> (ByteWriter, Self) {
        let (writer, reader) = writer::create_pipe();
        (writer, Self::from_stream(reader))
    }

    /// Declares that the rest of the stream has `length` bytes. The stream fails if its source yields another number.
    ///
    /// The receiver can read the [`length`](Self::length) at once, and nodes that have more transfers than their link can
    /// carry send the shorter ones first. The last chunk is held until the source has ended, so a receiver that has read
    /// `length` bytes has a complete stream.
    ///
    /// ```
    #[doc = include_str!("../../tests/doctest-prelude.txt")]
    /// let mut stream = ByteStream::from_reader(&b"artifact"[..]).with_length(7);
    /// assert_eq!(stream.length(), Some(7));
    /// assert!(stream.chunk().await.is_err());
    /// # Ok(()) });
    /// ```
    #[must_use]
    pub fn with_length(self, length: u64) -> Self {
        let is_read = self.0.is_read || self.find_upstream().is_some();
        let mut stream =
            Self::new(Origin::Local(Source::Counted(Box::new(CountedSource::new(self.into_source(), length)))));
        stream.0.is_read = is_read;
        stream
    }

    /// Returns the declared number of bytes, including those that were already read.
    ///
    /// Bytes in memory, an [immutable](FileOptions::immutable) file and a [range](FileOptions::range) with an end declare
    /// it by themselves. Another file does not, since it may grow. A peer of release 0.3 declares none.
    pub fn length(&self) -> Option<u64> {
        match &*self.0.origin.lock() {
            Origin::Remote(receiver) => {
                receiver.node.shared().lock().endpoint.stream(receiver.id).get_declared_length()
            }
            _ => self.0.length,
        }
    }

    /// Returns the next non-empty chunk without copying it, or `None` after the last byte. It is cancel safe.
    pub async fn chunk(&mut self) -> io::Result<Option<Bytes>> {
        std::future::poll_fn(|context| self.poll_chunk(context)).await
    }

    /// Stores the rest of the stream as the file `path`, and returns its length.
    ///
    /// The file appears, or replaces an earlier one, only once it is complete and synchronized to disk. If the stream
    /// fails or this future is dropped before that, nothing is left behind. A drop never changes the file afterwards, but
    /// one after the rename has begun leaves the complete new file; [`prepare_save`](Self::prepare_save) has no such moment.
    /// The directory must be readable.
    ///
    /// The file is synchronized while it is written, so a slow disk slows the sender. Time behind other files on a
    /// disk that works does not count against the timeout. A stream that a handler has received
    /// waits for file descriptors as [`open`](Self::open) does.
    ///
    /// Symbolic links are followed. A device, pipe, socket or link to a file descriptor is refused. A replaced file keeps
    /// its owner, group and permissions as far as this process can set them, and never gains a reader.
    pub async fn save(self, path: impl AsRef<Path>) -> io::Result<u64> {
        self.save_with_sync(path, true, Arc::default()).await
    }

    /// Does all of [`save`](Self::save) except the replacement, so a drop of this future or of its result never changes `path`.
    ///
    /// ```
    #[doc = include_str!("../../tests/doctest-prelude.txt")]
    /// # let (stream, directory) = (ByteStream::from(vec![0; 8]), tempfile::tempdir()?);
    /// # let (path, timeout) = (directory.path().join("artifact"), std::time::Duration::from_secs(60));
    /// let prepared = tokio::time::timeout(timeout, stream.prepare_save(&path)).await??;
    /// assert!(!path.exists());
    /// assert_eq!(tokio::task::spawn_blocking(|| prepared.commit()).await??, 8);
    /// # Ok(()) });
    /// ```
    pub async fn prepare_save(self, path: impl AsRef<Path>) -> io::Result<PreparedSave> {
        self.prepare_save_with_sync(path, true).await
    }

    /// Like [`prepare_save`](Self::prepare_save), but synchronizes the file only if `is_durable`. For the Python package.
    #[doc(hidden)]
    pub async fn prepare_save_with_sync(self, path: impl AsRef<Path>, is_durable: bool) -> io::Result<PreparedSave> {
        save::prepare_stream(self, path.as_ref(), is_durable).await
    }

    /// Like [`save`](Self::save), but synchronizes the file only if `is_durable`, and replaces it under the lock of
    /// `is_replaced`, which it then sets. For the Python package.
    #[doc(hidden)]
    pub async fn save_with_sync(
        self,
        path: impl AsRef<Path>,
        is_durable: bool,
        is_replaced: Arc<Mutex<bool>>,
    ) -> io::Result<u64> {
        self.prepare_save_with_sync(path, is_durable).await?.commit_in_background(is_replaced).await
    }

    /// Writes the rest of the stream at the current position of `file`, without synchronizing it. Returns the file and
    /// the number of bytes written. A regular file does not change after this future is dropped, so the drop waits for a
    /// write that is under way. That has at most 1 MiB.
    pub async fn write_to_file(self, file: File) -> io::Result<(File, u64)> {
        self.write_with_sync(file, false).await
    }

    /// Like [`write_to_file`](Self::write_to_file), but synchronizes the regular `file` while it is written and at the end,
    /// as [`save`](Self::save) does. It does not synchronize the file's directory.
    pub async fn write_to_file_and_sync(self, file: File) -> io::Result<(File, u64)> {
        self.write_with_sync(file, true).await
    }

    /// Returns a handle that tells where the stream's time went: admission, the network, its source or its reader.
    ///
    /// Call it on a stream that you are about to send, or on one that you have received.
    ///
    /// ```
    #[doc = include_str!("../../tests/doctest-prelude.txt")]
    /// # let (stream, directory) = (ByteStream::from(vec![0; 8]), tempfile::tempdir()?);
    /// let tracker = stream.track_timings();
    /// stream.save(directory.path().join("artifact")).await?;
    /// println!("download: {}", tracker.timings()); // 3.20s (admission 3.00s, network 150.00ms, reader 50.00ms)
    /// # Ok(()) });
    /// ```
    pub fn track_timings(&self) -> StreamTracker {
        let create_tracker = || {
            let tracker = StreamTracker::new();
            if let Origin::Remote(receiver) = &*self.0.origin.lock() {
                track_stream(receiver.node.shared(), receiver.id, tracker.clone());
            }
            tracker
        };
        self.0.tracker.get_or_init(create_tracker).clone()
    }

    /// Gives a received stream a span below `parent`, and histograms.
    pub(crate) fn observe_incoming(&self, parent: Option<&Trace>) {
        if let Origin::Remote(receiver) = &*self.0.origin.lock() {
            observe_stream(receiver.node.shared(), receiver.id, "incoming", parent);
        }
    }

    pub(crate) fn find_tracker(&self) -> Option<StreamTracker> {
        self.0.tracker.get().cloned()
    }

    /// Returns `None` unless this stream was received. For the Python package.
    #[doc(hidden)]
    pub fn find_upstream(&self) -> Option<Upstream> {
        let Origin::Remote(receiver) = &*self.0.origin.lock() else { return None };
        Some(Upstream(Arc::downgrade(receiver)))
    }

    /// Takes ownership of the incoming stream `id`.
    pub(crate) fn new_incoming(node: &Node, id: StreamId) -> Self {
        Self::new(Origin::Remote(Arc::new(Receiver {
            node: node.clone(),
            id,
            caller: Caller::find_current(),
            parent: OnceLock::new(),
        })))
    }

    /// Creates a stream that is at its end, and cannot be sent as if it were empty.
    pub(crate) fn new_consumed() -> Self {
        let mut stream = Self::from(Bytes::new());
        stream.0.is_read = true;
        stream
    }

    /// Returns another handle to a received stream, unless one exists. The stream closes with its last handle.
    pub(crate) fn share_incoming(&self) -> Option<Self> {
        let Origin::Remote(receiver) = &*self.0.origin.lock() else { return None };
        (Arc::strong_count(receiver) == 1).then(|| Self::new(Origin::Remote(receiver.clone())))
    }

    pub(crate) fn set_parent(&self, parent: &CallLifetime) {
        if let Origin::Remote(receiver) = &*self.0.origin.lock() {
            receiver.parent.get_or_init(|| Mutex::new(ParentWatch::new(parent)));
        }
    }

    pub(crate) fn take_source(&self) -> Result<Source, &'static str> {
        let mut origin = self.0.origin.lock();
        if matches!(*origin, Origin::Remote(_)) || self.0.is_read {
            return Err("a received or partially read `ByteStream` cannot be passed on; \
                pass a reference to its source, or relay it with `ByteStream::from_stream`");
        }
        match std::mem::replace(&mut *origin, Origin::Sent) {
            Origin::Local(source) => Ok(source),
            _ => Err("a `ByteStream` can be sent only once"),
        }
    }

    /// Returns the call that has delivered this stream, or else the one whose handler is running.
    fn find_caller(&self) -> Option<Caller> {
        self.find_upstream().and_then(|upstream| upstream.find_caller()).or_else(Caller::find_current)
    }

    async fn write_with_sync(self, file: File, is_durable: bool) -> io::Result<(File, u64)> {
        let peer = self.find_caller().map(|caller| caller.peer);
        FileWriter { file: DurableFile::new(file).into(), is_shared: true, is_durable, peer }
            .write_and_return_file(self)
            .await
    }

    /// Returns a source of the rest of the stream.
    fn into_source(self) -> Source {
        self.take_source().unwrap_or_else(|_| Source::Stream(Box::pin(self)))
    }

    fn new(origin: Origin) -> Self {
        Self(Box::new(Inner {
            length: if let Origin::Local(source) = &origin { source.declared_length() } else { None },
            origin: Mutex::new(origin),
            unread: Bytes::new(),
            is_read: false,
            progress: Progress::default(),
            reader_address: 0,
            tracker: OnceLock::new(),
        }))
    }

    fn record_read(&mut self, context: &Context<'_>) {
        self.0.reader_address = relay::get_waker_address(context);
        self.find_upstream().inspect(|upstream| upstream.record_read(context));
    }

    fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Option<Bytes>>> {
        self.record_read(context);
        if !self.0.unread.is_empty() {
            return Poll::Ready(Ok(Some(std::mem::take(&mut self.0.unread))));
        }
        match self.0.origin.get_mut() {
            Origin::Local(source) => {
                let result = ready!(source.poll_chunk(context, usize::MAX));
                self.0.is_read |= matches!(result, Ok(Some(_)));
                Poll::Ready(result)
            }
            Origin::Remote(receiver) => receiver.poll_chunk(context),
            Origin::Sent => Poll::Ready(Err(io::Error::other("the `ByteStream` was sent in a call"))),
        }
    }
}

impl From<Bytes> for ByteStream {
    fn from(bytes: Bytes) -> Self {
        Self::new(Origin::Local(Source::Bytes(bytes)))
    }
}

impl From<Vec<u8>> for ByteStream {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl Stream for ByteStream {
    type Item = io::Result<Bytes>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_chunk(context).map(Result::transpose)
    }
}

impl AsyncBufRead for ByteStream {
    #[inline]
    fn poll_fill_buf(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let stream = self.get_mut();
        if stream.0.unread.is_empty() {
            stream.0.unread = ready!(stream.poll_chunk(context))?.unwrap_or_default();
        } else if stream.0.reader_address != relay::get_waker_address(context) {
            stream.record_read(context);
        }
        Poll::Ready(Ok(&stream.0.unread))
    }

    #[inline]
    fn consume(mut self: Pin<&mut Self>, length: usize) {
        let Inner { origin, unread, progress, .. } = &mut *self.0;
        unread.advance(length);
        if let (Origin::Remote(receiver), 1.., 1..) = (origin.get_mut(), length, unread.len())
            && progress.timer.as_ref().is_none_or(|timer| timer.is_finished())
        {
            receiver.record_progress(progress);
        }
    }
}

impl AsyncRead for ByteStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let available = ready!(self.as_mut().poll_fill_buf(context))?;
        let length = available.len().min(buffer.remaining());
        buffer.put_slice(&available[..length]);
        self.consume(length);
        Poll::Ready(Ok(()))
    }
}
