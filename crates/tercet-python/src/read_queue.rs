//! Gives the chunks or messages of a stream to the reads of an event loop in the order in which their waits have begun.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::error::Error;
use crate::fork::{LazyImport, ProcessLocal};
use crate::operation::{Operation, is_thread_blocked};
use crate::poll_slot::PollSlot;

/// The reads that tasks wait for. A read whose wait is cancelled leaves the queue, since it may never be awaited again, and
/// joins its end if it is. No read waits for that of another loop or thread, which may be stopped or blocked.
#[derive(Clone)]
pub struct ReadQueue(Arc<ProcessLocal<Mutex<VecDeque<WaitingRead>>>>);

/// The ID of a read, and the address of its event loop.
type WaitingRead = (u64, usize);

impl ReadQueue {
    pub fn new() -> Self {
        Self(Arc::new(ProcessLocal::new(Mutex::default())))
    }

    /// Returns an operation that calls `poll` once `turn` and the earlier reads of `source` have ended.
    pub fn create_read<T, R>(
        &self,
        py: Python<'_>,
        source: &PollSlot<T>,
        turn: impl Future<Output = ()> + Send + 'static,
        mut poll: impl FnMut(&mut Option<T>, &mut Context<'_>) -> Poll<Result<R, Error>> + Send + 'static,
    ) -> PyResult<Operation>
    where
        T: Send + 'static,
        R: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        static NEXT_READ_ID: AtomicU64 = AtomicU64::new(0);
        static GET_RUNNING_LOOP: LazyImport = LazyImport::new();
        let get_running_loop = GET_RUNNING_LOOP.import(py, "asyncio", "_get_running_loop")?.clone().unbind();
        // Only threads that have the GIL poll an operation, and this function of C does not release it.
        let find_loop =
            move || Python::attach(|py| get_running_loop.call0(py).map_or(0, |value| value.as_ptr().addr()));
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
            // A blocked thread cannot run the tasks that it would wait for.
            let request_turn =
                move || if is_thread_blocked() { Ok(true) } else { queue.request_turn(read_id, find_loop()) };
            request_turn()?;
            turn.await;
            let poll_in_turn = move |value: &mut Option<T>, context: &mut Context<'_>| {
                if request_turn()? || value.is_none() { poll(value, context) } else { Poll::Pending }
            };
            source.poll_value(poll_in_turn).await
        };
        Ok(Operation::new(read).on_cancellation(leave_queue))
    }

    /// Adds the read unless it waits already, and returns whether it may proceed.
    fn request_turn(&self, read_id: u64, loop_address: usize) -> Result<bool, Error> {
        let mut reads = self.0.get()?.lock();
        let index = reads.iter().position(|&(id, _)| id == read_id).unwrap_or_else(|| {
            reads.push_back((read_id, loop_address));
            reads.len() - 1
        });
        reads[index].1 = loop_address;
        Ok(reads.range(..index).all(|&(_, address)| address != loop_address))
    }

    /// Returns whether a later read may have waited for this one.
    fn remove_read(&self, read_id: u64) -> bool {
        let Ok(mut reads) = self.0.get().map(Mutex::lock) else { return false };
        let index = reads.iter().position(|&(id, _)| id == read_id);
        index.is_some_and(|index| reads.remove(index).is_some() && index < reads.len())
    }
}
