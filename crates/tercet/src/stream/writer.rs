//! The pipe behind [`ByteStream::pipe`](super::ByteStream::pipe).

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tokio::io::AsyncWrite;
use tokio::sync::mpsc;
use tokio_util::sync::PollSender;

use super::{Source, Upstream};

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
    is_blocked: Arc<AtomicBool>,
    is_finished: bool,
}

pub(super) fn create_pipe() -> (ByteWriter, Source) {
    let (sender, mut receiver) = mpsc::channel::<(Option<Bytes>, Option<Upstream>)>(MAX_QUEUED_CHUNKS);
    let chunks = futures_util::stream::poll_fn(move |context| match ready!(receiver.poll_recv(context)) {
        Some((chunk, upstream)) => {
            upstream.inspect(|upstream| upstream.record_read(context));
            Poll::Ready(chunk.map(Ok))
        }
        None => Poll::Ready(Some(Err(io::Error::other("the `ByteWriter` was dropped before `shutdown`")))),
    });
    let is_blocked = Arc::new(AtomicBool::new(false));
    let source = Source::Pipe(Box::pin(chunks), is_blocked.clone());
    (ByteWriter { sender: PollSender::new(sender), is_blocked, is_finished: false }, source)
}

impl ByteWriter {
    /// Writes all of `chunk` without copying it.
    pub async fn write_chunk(&mut self, mut chunk: Bytes) -> io::Result<()> {
        std::future::poll_fn(|context| self.poll_send(context, || Some(std::mem::take(&mut chunk)))).await
    }

    fn poll_send(&mut self, context: &mut Context<'_>, item: impl FnOnce() -> Option<Bytes>) -> Poll<io::Result<()>> {
        let reservation = self.sender.poll_reserve(context);
        self.is_blocked.store(reservation.is_pending(), Relaxed);
        let result =
            ready!(reservation).and_then(|()| self.sender.send_item((item(), Upstream::find_latest_read(context))));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flag_is_set_only_while_a_write_is_pending() {
        let (mut writer, Source::Pipe(mut chunks, is_blocked)) = create_pipe() else { panic!("not a pipe") };
        let context = &mut Context::from_waker(std::task::Waker::noop());
        while Pin::new(&mut writer).poll_write(context, &[0]).is_ready() {
            assert!(!is_blocked.load(Relaxed));
        }
        assert!(is_blocked.load(Relaxed));
        assert!(chunks.as_mut().poll_next(context).is_ready());
        assert!(Pin::new(&mut writer).poll_shutdown(context).is_ready() && !is_blocked.load(Relaxed));
    }
}
