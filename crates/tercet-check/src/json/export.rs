//! Writes histories as JSON Lines.

use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde_json::Value;

use super::{CallOutcome, HandoffOutcome, JsonEvent, Line};
use crate::directory::iter_histories;
use crate::{Digest, Error, Event, History, Outcome};

/// Writes every log in `directory` to `output` as JSON Lines.
pub fn export_directory(directory: &Path, mut output: impl Write) -> Result<(), Error> {
    iter_histories(directory)?.try_for_each(|history| export_history(&history?, &mut output))
}

/// Writes `history` to `output` as JSON Lines.
pub fn export_history(history: &History, output: impl Write) -> Result<(), Error> {
    write_lines(history, BufWriter::new(output)).map_err(Error::Output)
}

fn write_lines(history: &History, mut output: impl Write) -> io::Result<()> {
    let events = history.records.iter().map(|record| (record.time_us, convert_event(record.event)));
    let end_us = history.records.last().map_or(0, |record| record.time_us);
    for (time_us, event) in events.chain(history.truncated.then_some((end_us, JsonEvent::Truncated))) {
        let line = Line { event, node: history.node.to_string(), time_ms: time_us as f64 / 1000.0 };
        serde_json::to_writer(&mut output, &line)?;
        output.write_all(b"\n")?;
    }
    output.flush()
}

fn convert_event(event: Event) -> JsonEvent {
    match event {
        Event::Create { object } => JsonEvent::Create { object: object.to_string() },
        Event::Load { object } => JsonEvent::Load { object: object.to_string() },
        Event::Drop { object } => JsonEvent::Drop { object: object.to_string() },
        Event::Acquire { reference, object } => {
            JsonEvent::Acquire { reference: reference.to_string(), object: object.to_string() }
        }
        Event::Give { gift, reference, recipient } => JsonEvent::Give {
            gift: gift.to_string(),
            reference: reference.to_string(),
            recipient: recipient.to_string(),
        },
        Event::Receive { gift, reference } => {
            JsonEvent::Receive { gift: gift.to_string(), reference: reference.to_string() }
        }
        Event::Settle { gift, confirmed } => {
            let outcome = if confirmed { HandoffOutcome::Confirmed } else { HandoffOutcome::Failed };
            JsonEvent::Settle { gift: gift.to_string(), outcome }
        }
        Event::Present { gift, accepted } => JsonEvent::Present { gift: gift.to_string(), accepted },
        Event::Release { reference } => JsonEvent::Release { reference: reference.to_string() },
        Event::Send { call, method, digest, deadline_ms, streaming } => JsonEvent::Send {
            call: call.to_string(),
            reference: call.reference.to_string(),
            digest: format_digest(digest),
            deadline_ms: deadline_ms.into(),
            method,
            streaming,
        },
        Event::Run { call, object, digest, reply_digest } => JsonEvent::Run {
            call: call.to_string(),
            object: object.to_string(),
            digest: format_digest(digest),
            reply_digest: reply_digest.map(format_digest),
        },
        Event::End { call, outcome } => {
            let (expired, overloaded) = (outcome == Outcome::Expired, outcome == Outcome::Overloaded);
            let (outcome, reply_digest) = match outcome {
                Outcome::Result(digest) => (CallOutcome::Result, Some(format_digest(digest))),
                Outcome::NotExecuted | Outcome::Expired | Outcome::Overloaded => (CallOutcome::NotExecuted, None),
                Outcome::Unknown => (CallOutcome::Unknown, None),
            };
            JsonEvent::End { call: call.to_string(), outcome, reply_digest, expired, overloaded }
        }
        Event::Detach { call } => JsonEvent::Detach { call: call.to_string() },
        Event::Abandon { call } => JsonEvent::Abandon { call: call.to_string() },
        Event::Refuse { call_count } => JsonEvent::Refuse { call_count },
        Event::Exit => JsonEvent::Exit,
        Event::Restrict { gift, methods, lifetime_ms, onward_gifts } => {
            JsonEvent::Restrict { gift: gift.to_string(), methods, lifetime_ms, onward_gifts }
        }
        Event::Revoke { gift } => JsonEvent::Revoke { gift: gift.to_string() },
        Event::Pipeline { gift, reference, call } => {
            JsonEvent::Pipeline { gift: gift.to_string(), reference: reference.to_string(), call: call.to_string() }
        }
        Event::Pause { duration_us } => JsonEvent::Pause { duration_ms: duration_us as f64 / 1000.0 },
        Event::Shorten { call, remaining_us } => {
            JsonEvent::Shorten { call: call.to_string(), remaining_ms: remaining_us as f64 / 1000.0 }
        }
    }
}

fn format_digest(digest: Digest) -> Value {
    format!("{digest:08x}").into()
}
