//! Lets a connection's task sleep until the rest of a large packet has arrived (`journal/decisions/streams/write-through.md`).
//!
//! Only a whole packet can be decrypted, but the kernel would wake the task for each segment.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Sleep, sleep};

use super::platform::StreamSocket;

/// How often the endpoint learns of the bytes of an incomplete packet.
pub(super) const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// Fewer bytes arrive at once, so a threshold would only cost system calls.
const MIN_THRESHOLD_BYTES: usize = 32 * 1024;

#[derive(Default)]
pub(super) struct ReadThreshold {
    /// The socket's setting, or 0 if any byte makes it readable.
    byte_count: usize,
    /// It runs across packets, since a new timer can wake another thread.
    timer: Option<Pin<Box<Sleep>>>,
}

impl ReadThreshold {
    /// Waits for `missing_bytes`, but for at most `PROGRESS_INTERVAL` if any byte has arrived.
    pub async fn wait_until_readable(&mut self, socket: &dyn StreamSocket, missing_bytes: usize) -> io::Result<()> {
        let mut threshold = if missing_bytes < MIN_THRESHOLD_BYTES { 0 } else { missing_bytes };
        poll_fn(|context| {
            if let Poll::Ready(result) = socket.poll_readable(context) {
                return Poll::Ready(result);
            }
            if threshold > 0
                && self
                    .timer
                    .get_or_insert_with(|| Box::pin(sleep(PROGRESS_INTERVAL)))
                    .as_mut()
                    .poll(context)
                    .is_ready()
            {
                (threshold, self.timer) = (0, None);
            }
            if std::mem::replace(&mut self.byte_count, threshold) != threshold {
                socket.set_read_threshold(threshold.max(1));
            }
            Poll::Pending
        })
        .await
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn report_bytes_below_the_threshold_after_the_interval() -> io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (mut sender, (receiver, _)) = (TcpStream::connect(listener.local_addr()?).await?, listener.accept().await?);
        let (mut threshold, start) = (ReadThreshold::default(), tokio::time::Instant::now());
        // An accepted socket counts as readable until a read fails.
        receiver.try_read(&mut [0]).unwrap_err();
        assert!(threshold.wait_until_readable(&receiver, MIN_THRESHOLD_BYTES).now_or_never().is_none());
        sender.write_all(&[1]).await?;
        let wait = threshold.wait_until_readable(&receiver, MIN_THRESHOLD_BYTES);
        tokio::time::timeout(Duration::from_secs(60), wait).await??;
        assert!(start.elapsed() >= PROGRESS_INTERVAL);
        assert_eq!(receiver.try_read(&mut [0; 2])?, 1);
        Ok(())
    }
}
