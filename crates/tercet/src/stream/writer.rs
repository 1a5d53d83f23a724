//! The pipe behind [`ByteStream::pipe`](super::ByteStream::pipe).

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_core::Stream;
use tokio::io::AsyncWrite;
use tokio::sync::mpsc;
use tokio_util::sync::PollSender;

use super::Upstream;

const MAX_QUEUED_CHUNKS: usize = 4;
const MAX_WRITE_BYTES: usize = 64 * 1024;

/// The writing half of [`ByteStream::pipe`](crate::ByteStream::pipe).
///
/// End the stream with [`shutdown`](tokio::io::AsyncWriteExt::shutdown). If the writer is dropped without it, the
/// stream ends in an error, so that a receiver cannot take partial data for complete data. Writes fail with
/// [`io::ErrorKind::BrokenPipe`] once the stream has failed or its receiver has dropped it.
#[derive(Debug)]
pub struct ByteWriter {
    /// Each chunk has the stream that its task has read last. No chunk marks the end of the stream.
    sender: PollSender<(Option<Bytes>, Option<Upstream>)>,
    is_finished: bool,
}

pub(super) fn create_pipe() -> (ByteWriter, impl Stream<Item = io::Result<Bytes>>) {
    let (sender, mut receiver) = mpsc::channel::<(Option<Bytes>, Option<Upstream>)>(MAX_QUEUED_CHUNKS);
    let chunks = futures_util::stream::poll_fn(move |context| match ready!(receiver.poll_recv(context)) {
        Some((chunk, upstream)) => {
            upstream.inspect(|upstream| upstream.record_read(context));
            Poll::Ready(chunk.map(Ok))
        }
        None => Poll::Ready(Some(Err(io::Error::other("the `ByteWriter` was dropped before `shutdown`")))),
    });
    (ByteWriter { sender: PollSender::new(sender), is_finished: false }, chunks)
}

impl ByteWriter {
    /// Writes all of `chunk` without copying it.
    pub async fn write_chunk(&mut self, mut chunk: Bytes) -> io::Result<()> {
        std::future::poll_fn(|context| self.poll_send(context, || Some(std::mem::take(&mut chunk)))).await
    }

    fn poll_send(&mut self, context: &mut Context<'_>, item: impl FnOnce() -> Option<Bytes>) -> Poll<io::Result<()>> {
        let result = ready!(self.sender.poll_reserve(context))
            .and_then(|()| self.sender.send_item((item(), Upstream::find_latest_read(context))));
        Poll::Ready(result.map_err(|_| io::Error::new(io::ErrorKind::BrokenPipe, "the `ByteStream` is closed")))
    }
}

impl AsyncWrite for ByteWriter {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        let length = data.len().min(MAX_WRITE_BYTES);
        self.poll_send(context, || Some(Bytes::copy_from_slice(&data[..length]))).map_ok(|()| length)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.is_finished {
            ready!(self.poll_send(context, || None))?;
            self.sender.close();
            self.is_finished = true;
        }
        Poll::Ready(Ok(()))
    }
}
