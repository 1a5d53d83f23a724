//! Rate-limited log lines, for events that peers can cause at any rate.

use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(10);
const MAX_LINES_PER_WINDOW: u32 = 20;

/// Logs an event of the target `tercet`, as in `log_limited!(WARN, %peer, "lease expired")`.
///
/// Each call site writes at most `MAX_LINES_PER_WINDOW` lines in a `WINDOW`. The field `suppressed_count` has the
/// number of lines that were omitted before this one. A peer's text must be logged with `?`, which escapes it.
#[doc(hidden)]
#[macro_export]
macro_rules! log_limited {
    ($level:ident, $($fields:tt)+) => {{
        static LIMITER: $crate::LogLimiter = $crate::LogLimiter::new();
        if ::tracing::level_enabled!(::tracing::Level::$level)
            && let Some(count) = LIMITER.admit_line(::std::time::Instant::now())
        {
            let suppressed_count = (count > 0).then_some(count);
            $crate::log_line!($level, [suppressed_count,] $($fields)+);
        }
    }};
}

/// Logs an event of the target `tercet`, at the end of this thread's [`LogDeferral`] if it has one.
#[doc(hidden)]
#[macro_export]
macro_rules! log_line {
    // Each step copies the value of one field, and moves the field into the brackets.
    ($level:ident, [$($done:tt)*] $message:literal) => {
        $crate::LogDeferral::submit(move |node| {
            ::tracing::event!(target: "tercet", ::tracing::Level::$level, node, $($done)* $message)
        })
    };
    ($level:ident, [$($done:tt)*] $name:ident = %$value:expr, $($rest:tt)+) => {{
        let $name = $value.to_string();
        $crate::log_line!($level, [$($done)* %$name,] $($rest)+)
    }};
    ($level:ident, [$($done:tt)*] $name:ident = ?$value:expr, $($rest:tt)+) => {
        $crate::log_line!($level, [$($done)*] $name = %format_args!("{:?}", $value), $($rest)+)
    };
    ($level:ident, [$($done:tt)*] $name:ident = $value:expr, $($rest:tt)+) => {{
        let $name = $value.to_owned();
        $crate::log_line!($level, [$($done)* $name,] $($rest)+)
    }};
    ($level:ident, [$($done:tt)*] $name:ident, $($rest:tt)+) => {
        $crate::log_line!($level, [$($done)*] $name = $name, $($rest)+)
    };
    ($level:ident, [$($done:tt)*] $sigil:tt $name:ident, $($rest:tt)+) => {
        $crate::log_line!($level, [$($done)*] $name = $sigil $name, $($rest)+)
    };
    ($level:ident, $($fields:tt)+) => {
        if ::tracing::level_enabled!(::tracing::Level::$level) {
            $crate::log_line!($level, [] $($fields)+);
        }
    };
}

/// Takes the name of the node.
type DeferredLine = Box<dyn FnOnce(Option<&str>) + Send>;
/// Passes one line to the current subscriber. It does not panic.
#[doc(hidden)]
pub type LogLine = Box<dyn FnOnce() + Send>;

thread_local! {
    /// The length of `DEFERRED_LINES` while the thread has a deferral. Unlike that, it needs no destructor.
    static DEFERRED_COUNT: Cell<Option<usize>> = const { Cell::new(None) };
    static DEFERRED_LINES: RefCell<Vec<DeferredLine>> = const { RefCell::new(Vec::new()) };
}

/// Holds back this thread's log lines until it is dropped. A subscriber is user code, which may block or call the node,
/// so it must not run under a driver's lock.
#[doc(hidden)]
pub struct LogDeferral<'a> {
    node_name: &'a str,
    run_line: fn(LogLine),
    not_send: PhantomData<*const ()>,
}

impl<'a> LogDeferral<'a> {
    #[inline]
    pub fn start(node_name: &'a str, run_line: fn(LogLine)) -> Self {
        DEFERRED_COUNT.set(Some(0));
        Self { node_name, run_line, not_send: PhantomData }
    }

    pub fn submit(write_line: impl FnOnce(Option<&str>) + Send + 'static) {
        // A subscriber can panic, for example if standard error is closed.
        let write_line = |node: Option<&str>| drop(catch_unwind(AssertUnwindSafe(|| write_line(node))));
        let Some(count) = DEFERRED_COUNT.get() else { return write_line(None) };
        // The queue is gone only while the thread exits.
        if DEFERRED_LINES.try_with(|lines| lines.borrow_mut().push(Box::new(write_line))).is_ok() {
            DEFERRED_COUNT.set(Some(count + 1));
        }
    }
}

impl Drop for LogDeferral<'_> {
    #[inline]
    fn drop(&mut self) {
        if DEFERRED_COUNT.take() > Some(0) {
            for write_line in DEFERRED_LINES.take() {
                let node_name = self.node_name.to_owned();
                (self.run_line)(Box::new(move || write_line(Some(&node_name))));
            }
        }
    }
}

/// The state of one call site of [`log_limited`]. It uses the system's clock, and has no effect on the protocol.
#[doc(hidden)]
#[derive(Default)]
pub struct LogLimiter(Mutex<Option<Window>>);

struct Window {
    end: Instant,
    line_count: u32,
    suppressed_count: u64,
}

impl LogLimiter {
    pub const fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// Returns the number of lines that were suppressed since the previous one, or `None` to suppress this one.
    pub fn admit_line(&self, now: Instant) -> Option<u64> {
        // A forked process can inherit the lock while it is held.
        let mut window = self.0.try_lock().ok()?;
        let window = window.get_or_insert(Window { end: now, line_count: 0, suppressed_count: 0 });
        if now >= window.end {
            (window.end, window.line_count) = (now + WINDOW, 0);
        }
        if window.line_count == MAX_LINES_PER_WINDOW {
            window.suppressed_count += 1;
            return None;
        }
        window.line_count += 1;
        Some(std::mem::take(&mut window.suppressed_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_line_of_a_window_counts_the_suppressed_ones() {
        let (limiter, start) = (LogLimiter::new(), Instant::now());
        let admitted: Vec<_> = (0..100).filter_map(|_| limiter.admit_line(start)).collect();
        assert_eq!(admitted, [0; 20]);
        assert_eq!([limiter.admit_line(start + WINDOW), limiter.admit_line(start + WINDOW)], [Some(80), Some(0)]);
    }
}
