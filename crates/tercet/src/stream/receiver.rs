//! The receiving end of a stream.

use std::io;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tercet_proto::{StreamId, Time};
use tokio::task::coop;

use super::{Caller, relay};
use crate::context::ParentWatch;
use crate::{Node, StreamError};

/// How often a reader that is slow to use a chunk reports its progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);
/// After this many partial reads in an interval, a timer replaces the clock, which costs more than a small message.
const MAX_CLOCK_READS: u32 = 256;

/// When the use of a partially read chunk was last reported as progress.
#[derive(Default)]
pub(super) struct Progress {
    reported_at: Time,
    clock_read_count: u32,
    pub timer: Option<tokio::task::JoinHandle<()>>,
}

/// Closes the incoming stream `id` on drop.
pub(super) struct Receiver {
    pub node: Node,
    pub id: StreamId,
    /// The call whose handler has received the stream.
    pub caller: Option<Caller>,
    /// Present in the result of a nested call.
    pub parent: OnceLock<Mutex<Box<ParentWatch>>>,
}

impl Receiver {
    pub(super) fn poll_chunk(self: &Arc<Self>, context: &mut Context<'_>) -> Poll<io::Result<Option<Bytes>>> {
        let budget = ready!(coop::poll_proceed(context));
        let (Self { node, id, parent, .. }, stays_open) = (&**self, relay::keeps_ended_stream());
        let result = match parent.get().map(|parent| parent.lock().poll_cancelled(context)) {
            Some(Poll::Ready(())) => {
                Err(StreamError::Aborted("the call of the handler that reads it was cancelled".into()))
            }
            _ => ready!(node.shared().update_stream(*id, context.waker(), |state| {
                let mut stream = state.endpoint.stream(*id);
                let result = if stays_open { stream.read_without_closing() } else { stream.read() };
                let has_ended = matches!(result, Poll::Ready(Ok(None) | Err(_)));
                (result, has_ended || !stream.can_defer_poll())
            })),
        };
        if stays_open && matches!(result, Ok(None)) {
            relay::keep_ended_stream(self.clone());
        }
        budget.made_progress();
        Poll::Ready(result.map_err(|error| io::Error::new(io::ErrorKind::ConnectionAborted, error)))
    }

    pub(super) fn record_progress(&self, progress: &mut Progress) {
        let shared = self.node.shared();
        progress.clock_read_count += 1;
        if shared.runtime.now() >= progress.reported_at + PROGRESS_INTERVAL {
            *progress = Progress { reported_at: shared.runtime.now(), ..Progress::default() };
            shared.update(|state| state.endpoint.stream(self.id).record_progress());
        } else if progress.clock_read_count == MAX_CLOCK_READS {
            progress.timer = Some(shared.runtime.spawn(async { tokio::time::sleep(PROGRESS_INTERVAL).await }));
            // The reader may block this thread next.
            shared.runtime.share_woken_task();
        }
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.node.shared().close_stream(self.id);
    }
}
