//! A whole or partial copy of a blob, with its hash tree.

use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::Arc;

use bao_tree::io::outboard::PreOrderOutboard;
use bao_tree::io::sync::{self as bao, ReadAt, WriteAt};
use bao_tree::io::{DecodeError, EncodeError};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tercet::__private::Writeback;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::layout::{Layout, to_chunk_ranges};
use crate::piece_set::PieceSet;
use crate::storage::{FileStorage, MemoryStorage, Storage, run_blocking};
use crate::{BlobError, Description};

/// A larger hash tree, which is that of a blob above 1 GiB, is kept in a temporary file.
const MAX_MEMORY_TREE_BYTES: u64 = 1 << 20;

/// Only verified bytes are written to `data` and `tree`.
pub(crate) struct Content {
    hash: blake3::Hash,
    layout: Layout,
    data: Arc<dyn Storage>,
    tree: Arc<dyn Storage>,
    pieces: Mutex<PieceSet>,
    /// For the pieces that have only their first segments, the offset of the first missing byte.
    resume_offsets: Mutex<FxHashMap<usize, u64>>,
    /// The pieces of an earlier fetch are never served, since this blob's host may know no more than their hash.
    recovered_pieces: PieceSet,
    /// When a byte of any source last arrived, or else when this copy was created.
    pub last_arrival_at: Mutex<Instant>,
    /// Each write holds a shared lock.
    is_sealed: RwLock<bool>,
    /// Present while `data` is a file that will be synchronized.
    writeback: tokio::sync::Mutex<Option<Writeback>>,
    /// Called, where blocking is allowed, whenever `data` is found to contradict the hash.
    change_handler: Option<Box<dyn Fn() + Send + Sync>>,
}

impl Content {
    /// Creates a copy without pieces.
    pub fn new(description: Description, data: Arc<dyn Storage>, tree: Arc<dyn Storage>) -> Result<Self, BlobError> {
        let layout = Layout::new(description.length)?;
        let pieces = Mutex::new(PieceSet::empty(layout.piece_count()));
        Ok(Self {
            hash: description.hash.0,
            layout,
            data,
            tree,
            pieces,
            resume_offsets: Mutex::default(),
            recovered_pieces: PieceSet::default(),
            last_arrival_at: Mutex::new(Instant::now()),
            is_sealed: RwLock::new(false),
            writeback: None.into(),
            change_handler: None,
        })
    }

    pub fn with_writeback(self, writeback: Writeback) -> Self {
        Self { writeback: Some(writeback).into(), ..self }
    }

    pub fn with_change_handler(self, handler: impl Fn() + Send + Sync + 'static) -> Self {
        Self { change_handler: Some(Box::new(handler)), ..self }
    }

    /// Hashes the first `length` bytes of `data` into `tree`. It blocks.
    pub fn from_storage(
        data: Arc<dyn Storage>,
        tree: Arc<dyn Storage>,
        length: u64,
        cancellation: &CancellationToken,
    ) -> Result<Self, BlobError> {
        let layout = Layout::new(length)?;
        let reader = SequentialReader { storage: &*data, offset: 0, cancellation };
        let outboard = PreOrderOutboard { root: [0; 32].into(), tree: layout.tree(), data: Adapter(&*tree) };
        let content = Self::new(layout.describe(bao::outboard(reader, layout.tree(), outboard)?), data, tree)?;
        content.add_pieces(0..layout.piece_count());
        Ok(content)
    }

    pub fn description(&self) -> Description {
        self.layout.describe(self.hash)
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    pub fn pieces(&self) -> PieceSet {
        self.pieces.lock().clone()
    }

    pub fn list_served_pieces(&self) -> PieceSet {
        self.pieces().without(&self.recovered_pieces)
    }

    /// See [`Offer::delayed`](crate::protocol::Offer::delayed).
    pub fn list_delayed_pieces(&self, is_slowed_by_disk: bool) -> Option<PieceSet> {
        match is_slowed_by_disk && !self.pieces.lock().is_full() {
            true => Some(PieceSet::full(self.layout.piece_count()).without(&self.list_served_pieces())),
            false => (!self.recovered_pieces.is_clear()).then(|| self.recovered_pieces.clone()),
        }
    }

    /// Whether a write waits for the synchronization of earlier ones.
    pub fn is_waiting_for_disk(&self) -> bool {
        self.writeback.try_lock().is_err()
    }

    /// Call it once every segment of these pieces has been written.
    pub fn add_pieces(&self, indices: Range<usize>) {
        self.pieces.lock().insert_range(indices);
    }

    /// Call it once `segment` and all earlier segments of its piece have been written.
    pub fn record_segment(&self, segment: &Range<u64>) {
        let completed = self.layout.find_completed_pieces(segment);
        if completed.is_empty() {
            let mut offsets = self.resume_offsets.lock();
            let offset = offsets.entry(completed.start).or_default();
            *offset = segment.end.max(*offset);
        }
        self.add_pieces(completed);
    }

    /// Returns the offset in the blob up to which the piece `index` need not be read again.
    pub fn find_resume_offset(&self, index: usize) -> u64 {
        self.resume_offsets.lock().get(&index).copied().unwrap_or(0)
    }

    /// Adds the pieces that an earlier fetch has left in the storage and that still match the hash. It blocks.
    pub fn recover_pieces(&mut self, cancellation: &CancellationToken) -> io::Result<()> {
        for index in (0..self.layout.piece_count()).take_while(|_| !cancellation.is_cancelled()) {
            let ranges = to_chunk_ranges(&self.layout.to_byte_range(index..index + 1));
            match bao::encode_ranges_validated(Adapter(&*self.data), self.outboard(), &ranges, io::sink()) {
                Ok(()) => self.add_pieces(index..index + 1),
                Err(EncodeError::Io(error)) => return Err(error),
                Err(_) => {}
            }
        }
        self.recovered_pieces = self.pieces();
        Ok(())
    }

    /// Runs `job`, which uses the storage, on a thread where that is allowed.
    pub async fn run_job<T: Send + 'static, E: From<io::Error> + Send + 'static>(
        self: Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        if self.data.may_block() || self.tree.may_block() {
            return run_blocking(move || job(&self)).await;
        }
        tokio::task::consume_budget().await;
        job(&self)
    }

    /// Replaces `output` with the bytes of `segment` and their proof.
    pub fn encode_segment(&self, segment: &Range<u64>, output: &mut Vec<u8>) -> io::Result<()> {
        output.clear();
        output.reserve(self.layout.compute_encoded_length(segment));
        // A file's times do not reveal every change, and other bytes than the blob's may be private.
        bao::encode_ranges_validated(Adapter(&*self.data), self.outboard(), &to_chunk_ranges(segment), output).map_err(
            |error| match error {
                EncodeError::Io(error) if error.kind() != ErrorKind::UnexpectedEof => error,
                _ => self.report_change(),
            },
        )
    }

    /// Returns the whole content without a proof.
    pub fn read_to_end(&self) -> io::Result<Vec<u8>> {
        let mut output = vec![0; self.layout.length() as usize];
        self.data.read_at(0, &mut output)?;
        if blake3::hash(&output) != self.hash {
            return Err(self.report_change());
        }
        Ok(output)
    }

    /// Verifies and stores the result of [`encode_segment`](Self::encode_segment), block by block.
    pub async fn write_segment(
        self: &Arc<Self>,
        segment: Range<u64>,
        encoded: impl Read + Send + 'static,
    ) -> Result<(), BlobError> {
        if let Some(writeback) = &mut *self.writeback.lock().await {
            writeback.reserve_bytes(segment.end - segment.start, None).await?;
        }
        self.clone().run_job(move |content| content.decode_segment(segment, encoded)).await
    }

    /// Verifies and stores the result of [`read_to_end`](Self::read_to_end). That fills no tree, so it cannot be served. It blocks.
    pub fn write_whole(&self, bytes: &[u8]) -> Result<(), BlobError> {
        let (_guard, length) = (self.start_write()?, self.layout.length());
        if bytes.len() as u64 != length || blake3::hash(bytes) != self.hash {
            return Err(BlobError::InvalidData(format!(
                "the content does not match its hash and its length of {length}"
            )));
        }
        self.data.write_at(0, bytes)?;
        self.add_pieces(0..self.layout.piece_count());
        Ok(())
    }

    /// Waits for the writes that are under way, such as those of a piece that was requested twice, and refuses later ones.
    pub async fn seal(self: &Arc<Self>) -> io::Result<Option<Writeback>> {
        let seal = |content: &Self| {
            content.stop_writes();
            io::Result::Ok(())
        };
        self.clone().run_job(seal).await?;
        Ok(self.writeback.lock().await.take())
    }

    /// The blocking part of [`seal`](Self::seal).
    pub fn stop_writes(&self) {
        *self.is_sealed.write() = true;
    }

    /// The blocking part of [`write_segment`](Self::write_segment).
    pub fn decode_segment(&self, segment: Range<u64>, encoded: impl Read) -> Result<(), BlobError> {
        let _guard = self.start_write()?;
        let result = bao::decode_ranges(encoded, &to_chunk_ranges(&segment), Adapter(&*self.data), self.outboard());
        result.map_err(|error| match (error, self.layout.length()) {
            (DecodeError::Io(error), _) => BlobError::Io(error),
            (_, length) => {
                BlobError::InvalidData(format!("bytes {segment:?} do not match the hash and the length of {length}"))
            }
        })
    }

    fn report_change(&self) -> io::Error {
        self.change_handler.iter().for_each(|handler| handler());
        io::Error::new(ErrorKind::InvalidData, "the blob's content has changed since it was hashed")
    }

    fn start_write(&self) -> io::Result<impl Drop> {
        Some(self.is_sealed.read())
            .filter(|is_sealed| !**is_sealed)
            .ok_or_else(|| io::Error::other("the fetch has ended"))
    }

    fn outboard(&self) -> PreOrderOutboard<Adapter<'_>> {
        PreOrderOutboard { root: self.hash, tree: self.layout.tree(), data: Adapter(&*self.tree) }
    }
}

/// Creates the storage of a hash tree that need not outlive the process.
pub(crate) fn create_tree_storage(layout: Layout) -> io::Result<Arc<dyn Storage>> {
    Ok(match layout.tree().outboard_size() {
        length @ ..=MAX_MEMORY_TREE_BYTES => Arc::new(MemoryStorage::with_length(length)?),
        _ => Arc::new(FileStorage::with_offset(Arc::new(tempfile::tempfile()?), 0)),
    })
}

/// Gives a [`Storage`] the traits that `bao_tree` needs.
#[derive(Clone, Copy)]
struct Adapter<'a>(&'a dyn Storage);

impl ReadAt for Adapter<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(offset, buffer).map(|()| buffer.len())
    }
}

impl WriteAt for Adapter<'_> {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<usize> {
        self.0.write_at(offset, data).map(|()| data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Fills every buffer, so its user must not read beyond the storage's end.
struct SequentialReader<'a> {
    storage: &'a dyn Storage,
    offset: u64,
    cancellation: &'a CancellationToken,
}

impl Read for SequentialReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.cancellation.is_cancelled() {
            return Err(io::Error::other("the hashing was cancelled"));
        }
        self.storage.read_at(self.offset, buffer)?;
        self.offset += buffer.len() as u64;
        Ok(buffer.len())
    }
}
