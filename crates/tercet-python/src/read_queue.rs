//! Gives the chunks or messages of a stream to its waiting reads in the order in which their waits have begun.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::thread::{self, ThreadId};

use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::error::Error;
use crate::fork::ProcessLocal;
use crate::operation::{Operation, is_thread_blocked};
use crate::poll_slot::PollSlot;

/// The reads that are being waited for, and the thread that has begun each wait. A read whose wait is cancelled leaves the
/// queue, since it may never be awaited again, and joins its end if it is.
#[derive(Clone)]
pub struct ReadQueue(Arc<ProcessLocal<Mutex<VecDeque<WaitingRead>>>>);

type WaitingRead = (u64, ThreadId);

impl ReadQueue {
    pub fn new() -> Self {
        Self(Arc::new(ProcessLocal::new(Mutex::default())))
    }

    /// Returns an operation that calls `poll` once `turn` and the earlier reads of `source` have ended.
    pub fn create_read<T, R>(
        &self,
        source: &PollSlot<T>,
        turn: impl Future<Output = ()> + Send + 'static,
        mut poll: impl FnMut(&mut Option<T>, &mut Context<'_>) -> Poll<Result<R, Error>> + Send + 'static,
    ) -> Operation
    where
        T: Send + 'static,
        R: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        static NEXT_READ_ID: AtomicU64 = AtomicU64::new(0);
        let read_id = NEXT_READ_ID.fetch_add(1, Ordering::Relaxed);
        let leave_queue = {
            let (queue, source) = (self.clone(), source.clone());
            move || {
                if queue.remove_read(read_id) {
                    source.wake_waiters();
                }
            }
        };
        let (queue, source, guard) =
            (self.clone(), source.clone(), scopeguard::guard(leave_queue.clone(), |leave| leave()));
        let read = async move {
            let _guard = guard;
            queue.request_turn(read_id)?;
            turn.await;
            let poll_in_turn = move |value: &mut Option<T>, context: &mut Context<'_>| {
                if queue.request_turn(read_id)? || value.is_none() { poll(value, context) } else { Poll::Pending }
            };
            source.poll_value(poll_in_turn).await
        };
        Operation::new(read).on_cancellation(leave_queue)
    }

    /// Adds the read unless it waits already, and returns whether it may proceed.
    fn request_turn(&self, read_id: u64) -> Result<bool, Error> {
        let (mut reads, thread_id) = (self.0.get()?.lock(), thread::current().id());
        let index = reads.iter().position(|&(id, _)| id == read_id).unwrap_or_else(|| {
            reads.push_back((read_id, thread_id));
            reads.len() - 1
        });
        // The tasks of a thread cannot run while it blocks.
        Ok(reads.range(..index).all(|&(_, id)| id == thread_id && is_thread_blocked()))
    }

    /// Returns whether the read was in the queue.
    fn remove_read(&self, read_id: u64) -> bool {
        let Ok(mut reads) = self.0.get().map(Mutex::lock) else { return false };
        let index = reads.iter().position(|&(id, _)| id == read_id);
        index.and_then(|index| reads.remove(index)).is_some()
    }
}
