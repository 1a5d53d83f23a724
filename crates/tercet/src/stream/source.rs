//! The local producer of a stream's bytes. It keeps no buffer between reads.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_core::Stream;
use tokio::io::AsyncRead;
use tokio::task::coop;
use tokio_util::io::poll_read_buf;

use super::file::FileReader;

/// Reads start small and grow while the reader fills them, since a reader may keep a buffer of the same size.
const MIN_READ_BYTES: usize = 16 * 1024;
pub(super) const MAX_READ_BYTES: usize = 256 * 1024;

pub(crate) enum Source {
    /// Empty at the end of any source.
    Bytes(Bytes),
    Reader {
        reader: Pin<Box<dyn AsyncRead + Send>>,
        read_size: usize,
    },
    File(FileReader),
    Stream(Pin<Box<dyn Stream<Item = io::Result<Bytes>> + Send>>),
    /// Keeps a failed source from reporting end-of-file on the next read.
    Failed(io::ErrorKind),
}

impl Source {
    pub(super) fn from_reader(reader: impl AsyncRead + Send + 'static) -> Self {
        Self::Reader { reader: Box::pin(reader), read_size: MIN_READ_BYTES }
    }

    /// Whether the end is known without another read.
    pub(super) fn is_exhausted(&self) -> bool {
        matches!(self, Self::Bytes(bytes) if bytes.is_empty())
    }

    /// Returns a non-empty chunk, or `None` at the end. A reader or file is read for at most `max_length` bytes.
    pub(super) fn poll_chunk(
        &mut self,
        context: &mut Context<'_>,
        max_length: usize,
    ) -> Poll<io::Result<Option<Bytes>>> {
        let result = ready!(self.poll_bytes(context, max_length));
        match &result {
            Ok(chunk) if chunk.is_empty() => *self = Self::Bytes(Bytes::new()),
            Ok(_) => {}
            Err(error) => *self = Self::Failed(error.kind()),
        }
        Poll::Ready(result.map(|chunk| (!chunk.is_empty()).then_some(chunk)))
    }

    /// Returns an empty chunk at the end.
    fn poll_bytes(&mut self, context: &mut Context<'_>, max_length: usize) -> Poll<io::Result<Bytes>> {
        Poll::Ready(Ok(match self {
            Self::Bytes(bytes) => std::mem::take(bytes),
            Self::Reader { reader, read_size } => {
                let mut buffer = Vec::with_capacity(max_length.min(*read_size));
                let length = ready!(poll_read_buf(reader.as_mut(), context, &mut buffer))?;
                *read_size = (length * 4).clamp(MIN_READ_BYTES, MAX_READ_BYTES);
                freeze_buffer(buffer)
            }
            Self::File(reader) => freeze_buffer(ready!(reader.poll_read(context, max_length))?),
            Self::Stream(stream) => loop {
                let budget = ready!(coop::poll_proceed(context));
                match ready!(stream.as_mut().poll_next(context)).transpose()? {
                    Some(chunk) if chunk.is_empty() => budget.made_progress(),
                    chunk => break chunk.unwrap_or_default(),
                }
            },
            Self::Failed(kind) => return Poll::Ready(Err(io::Error::other(format!("an earlier read failed: {kind}")))),
        }))
    }
}

/// Only a chunk's length is charged, so a short read must not keep its buffer.
fn freeze_buffer(buffer: Vec<u8>) -> Bytes {
    if 4 * buffer.len() < 3 * buffer.capacity() { Bytes::copy_from_slice(&buffer) } else { buffer.into() }
}
