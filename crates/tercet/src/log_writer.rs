//! Passes log lines to the subscriber on a thread, so that a blocked subscriber does not block a node.
//!
//! The caller waits for its line, which therefore keeps its order with the program's own and survives an exit.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tercet_proto::{LogLine, RacyLazy};
use tracing::{Dispatch, Span, dispatcher};

use crate::process_local::ProcessLocal;

/// Once the thread has been busy for this long, callers do not wait for it.
const MAX_WAIT: Duration = Duration::from_millis(250);
const MAX_QUEUED_LINES: usize = 1024;

static WRITER: RacyLazy<ProcessLocal<WriterSlot>> = RacyLazy::new(ProcessLocal::new);

/// Uses the kernel's queues of waiters. Those of `parking_lot` are in a global table, which a forked child inherits.
#[derive(Default)]
struct WriterSlot {
    writer: Mutex<Option<Writer>>,
    ended: Condvar,
}

fn lock_writer() -> MutexGuard<'static, Option<Writer>> {
    WRITER.get().writer.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Exists while the thread runs.
struct Writer {
    started_at: Instant,
    lines: VecDeque<(Dispatch, Span, LogLine)>,
    discarded_count: usize,
}

pub(crate) fn write_on_thread(line: LogLine) {
    let entry = (dispatcher::get_default(Dispatch::clone), Span::current(), line);
    let mut state = lock_writer();
    let writer = match &mut *state {
        Some(writer) => writer,
        _ if std::thread::Builder::new().name("tercet-log".into()).spawn(run_writer).is_err() => {
            drop(state);
            return entry.2();
        }
        state => state.insert(Writer { started_at: Instant::now(), lines: VecDeque::new(), discarded_count: 0 }),
    };
    if writer.lines.len() == MAX_QUEUED_LINES {
        writer.discarded_count += 1;
        drop(state);
    } else {
        writer.lines.push_back(entry);
        let started_at = writer.started_at;
        let is_running =
            |writer: &mut Option<Writer>| writer.as_ref().is_some_and(|writer| writer.started_at == started_at);
        drop(WRITER.get().ended.wait_timeout_while(state, MAX_WAIT.saturating_sub(started_at.elapsed()), is_running));
    }
}

fn run_writer() {
    let mut state = lock_writer();
    while let Some(writer) = &mut *state
        && let Some((dispatch, span, line)) = writer.lines.pop_front()
    {
        let discarded_count = std::mem::take(&mut writer.discarded_count);
        let write_line = move || {
            span.in_scope(line);
            if discarded_count > 0 {
                tercet_proto::log_line!(
                    WARN,
                    discarded_count,
                    "the subscriber was blocked, and log lines were discarded"
                );
            }
        };
        // The subscriber also runs when `span` is entered or dropped.
        let write_line = std::panic::AssertUnwindSafe(|| dispatcher::with_default(&dispatch, write_line));
        drop(state);
        drop(std::panic::catch_unwind(write_line));
        state = lock_writer();
    }
    *state = None;
    WRITER.get().ended.notify_all();
}
