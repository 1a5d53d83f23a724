//! Passes log lines to the subscriber on a thread, so that a blocked subscriber does not block a node.
//!
//! The caller waits for its line, which therefore keeps its order with the program's own and survives an exit.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tercet_proto::LogLine;
use tracing::{Dispatch, Span, dispatcher};

/// Once the thread has been busy for this long, callers do not wait for it.
const MAX_WAIT: Duration = Duration::from_millis(250);
const MAX_QUEUED_LINES: usize = 1024;

static WRITER: Mutex<Option<Writer>> = Mutex::new(None);
static WRITER_ENDED: Condvar = Condvar::new();

/// Exists while the thread runs.
struct Writer {
    /// A forked child has no such thread.
    process_id: u32,
    started_at: Instant,
    lines: VecDeque<(Dispatch, Span, LogLine)>,
    discarded_count: usize,
}

pub(crate) fn write_on_thread(line: LogLine) {
    let entry = (dispatcher::get_default(Dispatch::clone), Span::current(), line);
    // A forked child can inherit the lock while it is held.
    let Some(mut state) = WRITER.try_lock_for(MAX_WAIT) else { return };
    let writer = match &mut *state {
        Some(writer) if writer.process_id == std::process::id() => writer,
        _ if std::thread::Builder::new().name("tercet-log".into()).spawn(run_writer).is_err() => {
            drop(state);
            return entry.2();
        }
        state => state.insert(Writer {
            process_id: std::process::id(),
            started_at: Instant::now(),
            lines: VecDeque::new(),
            discarded_count: 0,
        }),
    };
    if writer.lines.len() == MAX_QUEUED_LINES {
        writer.discarded_count += 1;
        drop(state);
    } else {
        writer.lines.push_back(entry);
        let deadline = writer.started_at + MAX_WAIT;
        WRITER_ENDED.wait_until(&mut state, deadline);
    }
}

fn run_writer() {
    let mut state = WRITER.lock();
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
        MutexGuard::unlocked(&mut state, || drop(std::panic::catch_unwind(write_line)));
    }
    *state = None;
    WRITER_ENDED.notify_all();
}
