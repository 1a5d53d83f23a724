//! The local producer of a stream's bytes.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{BufMut, Bytes, BytesMut};
use futures_core::Stream;
use tokio::io::AsyncRead;
use tokio::task::coop;
use tokio_util::io::poll_read_buf;

/// Reads start small and grow while the reader fills them, so that short streams allocate little.
const MIN_READ_BYTES: usize = 16 * 1024;
const MAX_READ_BYTES: usize = 256 * 1024;

pub(crate) enum Source {
    Bytes(Bytes),
    Reader {
        reader: Pin<Box<dyn AsyncRead + Send>>,
        buffer: BytesMut,
        read_size: usize,
    },
    Stream(Pin<Box<dyn Stream<Item = io::Result<Bytes>> + Send>>),
    /// Keeps a failed source from reporting end-of-file on the next read.
    Failed(io::ErrorKind),
}

impl Source {
    pub(super) fn from_reader(reader: impl AsyncRead + Send + 'static) -> Self {
        Self::Reader { reader: Box::pin(reader), buffer: BytesMut::new(), read_size: MIN_READ_BYTES }
    }

    /// Returns a non-empty chunk, or `None` at the end. `size_hint` limits how far a reader is read ahead.
    pub(super) fn poll_chunk(
        &mut self,
        context: &mut Context<'_>,
        size_hint: usize,
    ) -> Poll<io::Result<Option<Bytes>>> {
        let result = ready!(self.poll_bytes(context, size_hint));
        match &result {
            Ok(chunk) if chunk.is_empty() => *self = Self::Bytes(Bytes::new()),
            Ok(_) => {}
            Err(error) => *self = Self::Failed(error.kind()),
        }
        Poll::Ready(result.map(|chunk| (!chunk.is_empty()).then_some(chunk)))
    }

    /// Returns an empty chunk at the end.
    fn poll_bytes(&mut self, context: &mut Context<'_>, size_hint: usize) -> Poll<io::Result<Bytes>> {
        Poll::Ready(Ok(match self {
            Self::Bytes(bytes) => std::mem::take(bytes),
            Self::Reader { reader, buffer, read_size } => {
                let limit = size_hint.clamp(MIN_READ_BYTES, *read_size);
                if buffer.capacity() < limit / 2 {
                    buffer.reserve(limit);
                }
                let length = ready!(poll_read_buf(reader.as_mut(), context, &mut buffer.limit(limit)))?;
                *read_size = (length * 4).clamp(MIN_READ_BYTES, MAX_READ_BYTES);
                buffer.split().freeze()
            }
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
