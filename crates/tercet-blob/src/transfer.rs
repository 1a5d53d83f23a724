//! The stream of one read, at its sender and at its receiver.

use std::io::{self, Cursor};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tercet::{ByteStream, NodeId};
use tokio::io::AsyncBufReadExt;
use tokio::time::Instant;

use crate::buffer_pool::Buffer;
use crate::content::Content;
use crate::error::flatten_result;
use crate::mesh::Exclusions;
use crate::monitor::Wait;
use crate::piece_set::PieceSet;
use crate::protocol::SourceRef;
use crate::traffic::Traffic;
use crate::{BlobError, Misbehavior};

/// Under an upload limit, a stream's bytes leave in slices of this duration, so that its receiver sees steady progress.
const SLICE_DURATION: Duration = Duration::from_millis(10);
const INLINE_REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Encodes the reads of one copy.
pub(crate) struct Sender {
    /// `None` once the copy is no longer served. A stream holds it only while it encodes a segment.
    content: Mutex<Option<Arc<Content>>>,
    traffic: Arc<Traffic>,
    max_rate: Option<u64>,
    misbehavior: Option<Misbehavior>,
    pub exclusions: Exclusions,
}

impl Sender {
    pub fn new(
        content: Arc<Content>,
        traffic: Arc<Traffic>,
        max_rate: Option<u64>,
        misbehavior: Option<Misbehavior>,
    ) -> Self {
        Self { content: Mutex::new(Some(content)), traffic, max_rate, misbehavior, exclusions: Exclusions::default() }
    }

    pub fn content(&self) -> io::Result<Arc<Content>> {
        self.content.lock().clone().ok_or_else(|| io::Error::other("this copy of the blob is no longer served"))
    }

    pub fn close(&self) {
        let _content = self.content.lock().take();
    }

    pub fn create_stream(
        self: Arc<Self>,
        reader: NodeId,
        pieces: &PieceSet,
        start_offset: u64,
    ) -> io::Result<ByteStream> {
        self.exclusions.check_reader(reader)?;
        if !pieces.is_subset(&self.content()?.list_served_pieces()) {
            return Err(io::Error::other("the source does not have all of the requested pieces"));
        }
        if self.misbehavior == Some(Misbehavior::ServeNothing) {
            return Ok(ByteStream::from_stream(stream::pending()));
        }
        let layout = self.content()?.layout();
        let length = layout
            .list_segments(pieces, start_offset)
            .map(|segment| layout.compute_encoded_length(&segment) as u64)
            .sum();
        let segments = stream::iter(layout.list_segments(pieces, start_offset));
        let (max_rate, traffic) = (self.max_rate, self.traffic.clone());
        let chunks = segments.then(move |segment| self.clone().encode_segment(reader, segment));
        let Some(rate) = max_rate else { return Ok(ByteStream::from_stream(chunks).with_length(length)) };

        let slice_bytes = ((rate as f64 * SLICE_DURATION.as_secs_f64()) as usize).max(1);
        let split_chunk = move |chunk: Bytes| {
            let starts = (0..chunk.len()).step_by(slice_bytes);
            stream::iter(starts.map(move |start| Ok(chunk.slice(start..chunk.len().min(start + slice_bytes)))))
        };
        Ok(ByteStream::from_stream(chunks.map_ok(split_chunk).try_flatten().and_then(move |slice| {
            let traffic = traffic.clone();
            async move {
                traffic.pace_upload(slice.len(), rate).await;
                Ok(slice)
            }
        })))
    }

    async fn encode_segment(self: Arc<Self>, reader: NodeId, segment: Range<u64>) -> io::Result<Bytes> {
        let byte_count = segment.end - segment.start;
        let mut buffer = self.traffic.buffers.take_buffer();
        let encode = move |content: &Content| content.encode_segment(&segment, &mut buffer).map(|()| buffer);
        let mut encoded = self.content()?.run_job(encode).await?;
        self.exclusions.check_reader(reader)?;
        if let (Some(Misbehavior::CorruptRanges), Some(last_byte)) = (self.misbehavior, encoded.last_mut()) {
            *last_byte ^= 1;
        }
        self.traffic.statistics.lock().sent_bytes += byte_count;
        Ok(Bytes::from_owner(encoded))
    }
}

/// Verifies and stores the stream of a whole blob. It calls `report_progress` before, afterwards, and several times a second.
pub(crate) async fn receive_inline(
    mut stream: ByteStream,
    content: &Arc<Content>,
    traffic: &Traffic,
    mut report_progress: impl FnMut(&PieceSet, Option<Wait>) -> Result<(), BlobError>,
) -> Result<(), BlobError> {
    let length = content.layout().length() as usize;
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() <= length {
        report_progress(&content.pieces(), Some(Wait::Stream))?;
        let Ok(result) = tokio::time::timeout(INLINE_REPORT_INTERVAL, stream.chunk()).await else { continue };
        let Some(chunk) = result.map_err(|error| BlobError::Stream(error).expose_host_error())? else { break };
        *content.last_arrival_at.lock() = Instant::now();
        bytes.extend_from_slice(&chunk[..chunk.len().min(length + 1 - bytes.len())]);
    }
    traffic.record_receipt(bytes.len() as u64, None);
    content.clone().run_job(move |content| content.write_whole(&bytes)).await?;
    report_progress(&content.pieces(), None)
}

/// Verifies and stores the stream of one read.
pub(crate) struct Receiver {
    content: Arc<Content>,
    traffic: Arc<Traffic>,
    /// `None` for the blob's host.
    shared_depth: Option<u8>,
    /// Since when the receiver has been waiting for its sender. `None` while it is busy itself.
    pub waiting_since: Arc<Mutex<Option<Instant>>>,
}

impl Receiver {
    pub fn new(content: Arc<Content>, traffic: Arc<Traffic>, shared_depth: Option<u8>) -> Self {
        Self { content, traffic, shared_depth, waiting_since: Arc::new(Mutex::new(Some(Instant::now()))) }
    }

    /// Reads `pieces` from `source`, and adds each to the content as soon as it is whole. The first one continues where an
    /// interrupted read has ended. Bytes beyond the last segment are never read.
    pub fn receive_pieces(
        self,
        source: &SourceRef,
        pieces: &PieceSet,
        offer_id: Option<u64>,
    ) -> impl Future<Output = Result<(), BlobError>> + use<> {
        let layout = self.content.layout();
        let start_offset = pieces.minimum().map_or(0, |index| self.content.find_resume_offset(index));
        let call = source.read(pieces.encode(), start_offset, offer_id).cancel_on_drop();
        let segments = layout.list_segments(pieces, start_offset);
        async move {
            let mut stream = flatten_result(call.await)?;
            for segment in segments {
                let encoded = self.read_exact(&mut stream, layout.compute_encoded_length(&segment)).await?;
                self.traffic.record_receipt(segment.end - segment.start, self.shared_depth);
                *self.waiting_since.lock() = None;
                self.content.write_segment(segment.clone(), Cursor::new(encoded)).await?;
                self.content.record_segment(&segment);
            }
            Ok(())
        }
    }

    /// The bytes are copied at once, because a chunk pins one of the node's receive buffers.
    async fn read_exact(&self, stream: &mut ByteStream, length: usize) -> Result<Buffer, BlobError> {
        let mut buffer = self.traffic.buffers.take_buffer();
        buffer.clear();
        buffer.reserve(length);
        while buffer.len() < length {
            *self.waiting_since.lock() = Some(Instant::now());
            let chunk = stream.fill_buf().await.map_err(BlobError::Stream)?;
            if chunk.is_empty() {
                return Err(BlobError::InvalidData("a stream ended before its last piece".into()));
            }
            *self.content.last_arrival_at.lock() = Instant::now();
            let byte_count = chunk.len().min(length - buffer.len());
            buffer.extend_from_slice(&chunk[..byte_count]);
            stream.consume(byte_count);
        }
        Ok(buffer)
    }
}

#[cfg(test)]
mod tests {
    use tercet::Node;

    use super::*;
    use crate::Storage;
    use crate::content::create_tree_storage;
    use crate::layout::Layout;
    use crate::mesh::{Role, SourceObject, Uploader};

    /// Its pieces have two segments.
    const LENGTH: u64 = (4 << 30) + 1;

    /// Zeros, of which one read at `failing_offset` fails.
    struct Zeros {
        failing_offset: Mutex<Option<u64>>,
    }

    impl Storage for Zeros {
        fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            buffer.fill(0);
            self.failing_offset
                .lock()
                .take_if(|failing| *failing == offset)
                .map_or(Ok(()), |_| Err(io::Error::other("")))
        }

        fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
            Ok(())
        }
    }

    #[tokio::test]
    async fn interrupted_read_of_a_piece_continues_at_its_next_segment() -> anyhow::Result<()> {
        let (node, traffic) = (Node::builder().start().await?, Arc::new(Traffic::default()));
        let storage = Arc::new(Zeros { failing_offset: None.into() });
        let create_tree = || create_tree_storage(Layout::new(LENGTH)?).map_err(BlobError::from);
        let original = Arc::new(Content::from_storage(storage.clone(), create_tree()?, LENGTH, &Default::default())?);
        let uploader =
            Uploader::new(Sender::new(original.clone(), traffic.clone(), None, None), original.layout(), true);
        let source = SourceRef::new(&node, SourceObject { uploader, role: Role::for_host(node.id()) });
        let copy = Arc::new(Content::new(original.description(), storage.clone(), create_tree()?)?);
        let mut pieces = PieceSet::empty(original.layout().piece_count());
        pieces.insert(0);

        let read = || Receiver::new(copy.clone(), traffic.clone(), None).receive_pieces(&source, &pieces, None);
        *storage.failing_offset.lock() = Some(1 << 20);
        assert!(read().await.is_err() && copy.pieces().is_clear());
        read().await?;
        assert_eq!((copy.pieces(), traffic.statistics.lock().received_bytes), (pieces, 2 << 20));
        Ok(())
    }
}
