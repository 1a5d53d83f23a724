//! The local producer of a stream's bytes. It keeps no buffer between reads.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_core::Stream;
use tercet_proto::{Endpoint, StreamId};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::oneshot;
use tokio::task::coop;

use super::buffer::BufferAllocator;
use super::counted::CountedSource;
use super::file::FileReader;
use crate::StreamError;

pub(crate) enum Source {
    /// Empty at the end of any source.
    Bytes(Bytes),
    Reader {
        reader: Pin<Box<dyn AsyncRead + Send>>,
        allocator: BufferAllocator,
    },
    File(Box<FileReader>),
    Stream(Pin<Box<dyn Stream<Item = io::Result<Bytes>> + Send>>),
    Counted(Box<CountedSource>),
    /// The sender takes it apart, and reports how the stream has ended.
    Observed(Box<(Source, oneshot::Sender<StreamError>)>),
    /// Keeps a failed source from reporting end-of-file on the next read.
    Failed(io::ErrorKind),
}

impl Source {
    /// Whether its chunks come from the application.
    pub(super) fn has_foreign_chunks(&self) -> bool {
        matches!(self.get_producer(), Self::Bytes(_) | Self::Stream(_))
    }

    /// Returns the source without the wrappers that only count or observe it.
    pub(super) fn get_producer(&self) -> &Self {
        match self {
            Self::Counted(counted) => counted.source.get_producer(),
            Self::Observed(observed) => observed.0.get_producer(),
            _ => self,
        }
    }

    /// The number of bytes that it yields unless it fails. Valid before the first read.
    pub(crate) fn declared_length(&self) -> Option<u64> {
        match self {
            Self::Bytes(bytes) => Some(bytes.len() as u64),
            Self::Counted(counted) => Some(counted.length),
            Self::Observed(observed) => observed.0.declared_length(),
            _ => None,
        }
    }

    /// Also has the length of a file that may grow. Valid before the first read.
    pub(crate) fn expected_length(&self) -> Option<u64> {
        match self {
            Self::File(reader) => reader.expected_length,
            _ => self.declared_length(),
        }
    }

    /// Creates the stream that will carry its bytes.
    pub(crate) fn create_stream(&self, endpoint: &mut Endpoint) -> StreamId {
        let id = endpoint.create_stream(self.expected_length());
        endpoint.stream(id).set_declared_length(self.declared_length());
        match self.get_producer() {
            Self::Bytes(bytes) if bytes.is_unique() => endpoint.stream(id).mark_costly(),
            Self::File(reader) if reader.has_uncounted_descriptor() => endpoint.stream(id).mark_costly(),
            _ => {}
        }
        match self.get_producer() {
            Self::Bytes(_) => endpoint.stream(id).mark_self_contained(),
            Self::File(reader) if reader.is_regular() => endpoint.stream(id).mark_self_contained(),
            _ => {}
        }
        id
    }

    /// Whether the end is known without another read.
    pub(super) fn is_exhausted(&self) -> bool {
        match self {
            Self::Bytes(bytes) => bytes.is_empty(),
            Self::Counted(counted) => counted.is_exhausted(),
            _ => false,
        }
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
            Self::Reader { reader, allocator } => {
                let mut buffer = allocator.allocate_buffer(max_length);
                let mut output = ReadBuf::new(buffer.as_mut());
                ready!(reader.as_mut().poll_read(context, &mut output))?;
                let length = output.filled().len();
                allocator.create_chunk(buffer, length)
            }
            Self::File(reader) => ready!(reader.poll_read(context, max_length))?,
            Self::Stream(stream) => loop {
                ready!(coop::poll_proceed(context)).made_progress();
                match ready!(stream.as_mut().poll_next(context)).transpose()? {
                    Some(chunk) if chunk.is_empty() => {}
                    chunk => break chunk.unwrap_or_default(),
                }
            },
            Self::Counted(counted) => ready!(counted.poll_read(context, max_length))?,
            Self::Observed(observed) => return observed.0.poll_bytes(context, max_length),
            Self::Failed(kind) => return Poll::Ready(Err(io::Error::other(format!("an earlier read failed: {kind}")))),
        }))
    }
}
