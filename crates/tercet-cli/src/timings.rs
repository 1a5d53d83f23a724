//! The report of `tercet call --timings`.

use std::cell::RefCell;

use anyhow::Result;
use serde::Serialize;
use tercet::{ByteStream, Call, CallError, Reference, Remote, StreamTracker, Timings, Value};

use crate::terminal::{Format, print_error_line};

/// The operations of one command, in the order in which they were recorded.
#[derive(Default)]
pub struct TimingLog(RefCell<Vec<(&'static str, String, Reading)>>);

enum Reading {
    Final(Timings),
    Stream(StreamTracker),
}

#[derive(Serialize)]
struct Line<'a> {
    operation: &'a str,
    name: &'a str,
    timings: Timings,
}

impl TimingLog {
    pub fn record_connection(&self, target: &Reference) {
        self.0.borrow_mut().push(("connect", String::new(), Reading::Final(target.handoff_timings())));
    }

    /// Awaits `call`, and records its timings whatever its outcome.
    pub async fn await_call(&self, method: &str, call: Call<Value>) -> Result<Value, CallError> {
        let (result, timings) = call.timed().await;
        self.0.borrow_mut().push(("call", method.to_owned(), Reading::Final(timings)));
        result
    }

    pub fn track_stream(&self, operation: &'static str, name: &str, stream: &ByteStream) {
        self.0.borrow_mut().push((operation, name.to_owned(), Reading::Stream(stream.track_timings())));
    }

    /// Prints a line for each operation to standard error.
    pub fn print_lines(&self, format: Format) -> Result<()> {
        for (operation, name, reading) in self.0.borrow().iter() {
            let timings = match reading {
                Reading::Final(timings) => *timings,
                Reading::Stream(tracker) => tracker.timings(),
            };
            print_error_line(&match format {
                Format::Text if name.is_empty() => format!("{operation}: {timings}"),
                Format::Text => format!("{operation} {}: {timings}", name.escape_debug()),
                Format::Json => serde_json::to_string(&Line { operation, name, timings })?,
            })?;
        }
        Ok(())
    }
}
