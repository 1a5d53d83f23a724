//! A source with a declared length.

use std::io;
use std::task::{Context, Poll, ready};

use bytes::Bytes;

use super::Source;

/// Fails unless `source` yields exactly `length` bytes.
pub(crate) struct CountedSource {
    pub(super) source: Source,
    pub(super) length: u64,
    byte_count: u64,
    /// The chunk that reaches `length` waits here for the end of `source`, so that `length` bytes prove a complete stream.
    last_chunk: Bytes,
}

impl CountedSource {
    pub(super) fn new(source: Source, length: u64) -> Self {
        Self { source, length, byte_count: 0, last_chunk: Bytes::new() }
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.byte_count == self.length && self.last_chunk.is_empty() && self.source.is_exhausted()
    }

    /// Returns an empty chunk at the end.
    pub(super) fn poll_read(&mut self, context: &mut Context<'_>, max_length: usize) -> Poll<io::Result<Bytes>> {
        while let Some(chunk) = ready!(self.source.poll_chunk(context, max_length))? {
            self.byte_count += chunk.len() as u64;
            if self.byte_count < self.length {
                return Poll::Ready(Ok(chunk));
            }
            if self.byte_count > self.length {
                return Poll::Ready(Err(create_length_error(self.length, self.byte_count)));
            }
            self.last_chunk = chunk;
        }
        Poll::Ready(match self.byte_count == self.length {
            true => Ok(std::mem::take(&mut self.last_chunk)),
            false => Err(create_length_error(self.length, self.byte_count)),
        })
    }
}

fn create_length_error(length: u64, byte_count: u64) -> io::Error {
    let (kind, outcome) = match byte_count < length {
        true => (io::ErrorKind::UnexpectedEof, "ended after"),
        false => (io::ErrorKind::InvalidData, "yielded at least"),
    };
    io::Error::new(
        kind,
        format!("the stream's declared length is {length} bytes, but its source {outcome} {byte_count}"),
    )
}
