//! Reads histories from JSON Lines.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::BufRead;

use serde_json::Value;

use super::{CallOutcome, HandoffOutcome, JsonEvent, Line};
use crate::{CallId, Digest, Error, Event, GiftId, History, NodeName, ObjectId, Outcome, ReferenceId};

/// Reads JSON Lines. The lines of different nodes may be interleaved.
///
/// IDs in the exported form (`n1@0`, `o1`, `r1`, `g1`) keep their numbers. Other strings are numbered in order of
/// appearance, downwards from the highest value.
pub fn import_histories(input: impl BufRead) -> Result<Vec<History>, Error> {
    let lines = parse_lines(input)?;
    let mut importer = Importer::default();
    lines.iter().for_each(|line| importer.register_call(&line.event));

    let mut histories = BTreeMap::new();
    for line in &lines {
        let node = importer.get_node(&line.node);
        let history = histories.entry(node).or_insert_with(|| History::new(node));
        match importer.convert_event(&line.event) {
            Some(event) => history.push(convert_to_us(line.time_ms), event),
            None => history.truncated = true,
        }
    }
    Ok(histories.into_values().collect())
}

fn parse_lines(input: impl BufRead) -> Result<Vec<Line>, Error> {
    let mut lines = Vec::new();
    for (text, line_number) in input.lines().zip(1..) {
        let text = text.map_err(|error| Error::Line { line_number, message: error.to_string() })?;
        let text = text.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            // The parser sees one line at a time, so its own line number is always 1.
            let describe_error = |error: serde_json::Error| error.to_string().replace("at line 1 column", "at column");
            let line = serde_json::from_str(text);
            lines.push(line.map_err(|error| Error::Line { line_number, message: describe_error(error) })?);
        }
    }
    Ok(lines)
}

fn convert_to_us(time_ms: f64) -> u64 {
    (time_ms * 1000.0).round() as u64
}

/// Parses a decimal number without a sign or leading zeros, so that different strings stay different IDs.
fn parse_canonical<T: std::str::FromStr + ToString>(text: &str) -> Option<T> {
    text.parse().ok().filter(|number: &T| number.to_string() == text)
}

impl NodeName {
    /// Parses the output of `Display`.
    pub(crate) fn parse_canonical(text: &str) -> Option<Self> {
        let (identity, incarnation) = text.strip_prefix('n')?.split_once('@')?;
        Some(Self { identity: parse_canonical(identity)?, incarnation: parse_canonical(incarnation)? })
    }
}

#[derive(Default)]
struct Importer<'a> {
    /// The numbers of the strings that are not in the exported form.
    numbers: HashMap<String, u64>,
    calls: HashMap<&'a str, CallId>,
    call_counts: HashMap<ReferenceId, u32>,
    /// Calls whose `send` says so, or whose `run` has no reply digest.
    streaming_calls: HashSet<&'a str>,
}

impl<'a> Importer<'a> {
    /// Assigns positions in a first pass, since a `run` line can precede its `send` line.
    fn register_call(&mut self, event: &'a JsonEvent) {
        match event {
            JsonEvent::Send { call, reference, streaming, .. } => {
                self.streaming_calls.extend(streaming.then_some(call.as_str()));
                let reference = self.get_reference(reference);
                let count = self.call_counts.entry(reference).or_default();
                self.calls.entry(call).or_insert(CallId { reference, position: *count });
                *count += 1;
            }
            JsonEvent::Run { call, reply_digest: None, .. } => {
                self.streaming_calls.insert(call);
            }
            _ => {}
        }
    }

    /// Returns `None` for the line that marks a truncated history.
    fn convert_event(&mut self, event: &JsonEvent) -> Option<Event> {
        Some(match event {
            JsonEvent::Create { object } => Event::Create { object: self.get_object(object) },
            JsonEvent::Load { object } => Event::Load { object: self.get_object(object) },
            JsonEvent::Drop { object } => Event::Drop { object: self.get_object(object) },
            JsonEvent::Acquire { reference, object } => {
                Event::Acquire { reference: self.get_reference(reference), object: self.get_object(object) }
            }
            JsonEvent::Give { gift, reference, recipient } => Event::Give {
                gift: self.get_gift(gift),
                reference: self.get_reference(reference),
                recipient: self.get_node(recipient),
            },
            JsonEvent::Receive { gift, reference } => {
                Event::Receive { gift: self.get_gift(gift), reference: self.get_reference(reference) }
            }
            JsonEvent::Settle { gift, outcome } => {
                Event::Settle { gift: self.get_gift(gift), confirmed: *outcome == HandoffOutcome::Confirmed }
            }
            JsonEvent::Present { gift, accepted } => Event::Present { gift: self.get_gift(gift), accepted: *accepted },
            JsonEvent::Release { reference } => Event::Release { reference: self.get_reference(reference) },
            JsonEvent::Send { call, digest, deadline_ms, method, .. } => Event::Send {
                call: self.get_call(call),
                method: *method,
                digest: self.get_digest(digest),
                deadline_ms: deadline_ms.as_f64().map_or(u32::MAX, |deadline_ms| deadline_ms.ceil() as u32),
                streaming: self.streaming_calls.contains(call.as_str()),
            },
            JsonEvent::Run { call, object, digest, reply_digest } => Event::Run {
                call: self.get_call(call),
                object: self.get_object(object),
                digest: self.get_digest(digest),
                // A streaming call may have no digest yet.
                reply_digest: reply_digest
                    .as_ref()
                    .filter(|digest| !(digest.is_null() && self.streaming_calls.contains(call.as_str())))
                    .map(|digest| self.get_digest(digest)),
            },
            JsonEvent::End { call, outcome: CallOutcome::NotExecuted, expired: true, .. } => {
                Event::End { call: self.get_call(call), outcome: Outcome::Expired }
            }
            JsonEvent::End { call, outcome: CallOutcome::NotExecuted, overloaded: true, .. } => {
                Event::End { call: self.get_call(call), outcome: Outcome::Overloaded }
            }
            JsonEvent::End { call, outcome, reply_digest, .. } => {
                Event::End { call: self.get_call(call), outcome: self.get_outcome(outcome, reply_digest.as_ref()) }
            }
            JsonEvent::Detach { call } => Event::Detach { call: self.get_call(call) },
            JsonEvent::Abandon { call } => Event::Abandon { call: self.get_call(call) },
            &JsonEvent::Refuse { call_count } => Event::Refuse { call_count },
            JsonEvent::Exit => Event::Exit,
            &JsonEvent::Restrict { ref gift, methods, lifetime_ms, onward_gifts } => {
                Event::Restrict { gift: self.get_gift(gift), methods, lifetime_ms, onward_gifts }
            }
            JsonEvent::Revoke { gift } => Event::Revoke { gift: self.get_gift(gift) },
            JsonEvent::Pipeline { gift, reference, call } => Event::Pipeline {
                gift: self.get_gift(gift),
                reference: self.get_reference(reference),
                call: self.get_call(call),
            },
            JsonEvent::Pause { duration_ms } => Event::Pause { duration_us: convert_to_us(*duration_ms) },
            JsonEvent::Shorten { call, remaining_ms } => {
                Event::Shorten { call: self.get_call(call), remaining_us: convert_to_us(*remaining_ms) }
            }
            JsonEvent::Truncated => return None,
        })
    }

    fn get_outcome(&mut self, outcome: &CallOutcome, reply_digest: Option<&Value>) -> Outcome {
        match outcome {
            CallOutcome::Result => Outcome::Result(self.get_digest(reply_digest.unwrap_or(&Value::Null))),
            CallOutcome::NotExecuted => Outcome::NotExecuted,
            CallOutcome::Unknown => Outcome::Unknown,
        }
    }

    fn get_call(&mut self, name: &str) -> CallId {
        let parse_call = || {
            let (reference, position) = name.strip_prefix('r')?.split_once('.')?;
            Some(CallId { reference: ReferenceId(parse_canonical(reference)?), position: parse_canonical(position)? })
        };
        let call = self.calls.get(name).copied().or_else(parse_call);
        call.unwrap_or_else(|| CallId {
            reference: ReferenceId(self.intern_name(&format!("call {name}"))),
            position: 0,
        })
    }

    fn get_node(&mut self, name: &str) -> NodeName {
        NodeName::parse_canonical(name)
            .unwrap_or_else(|| NodeName { identity: self.intern_name(name) as u32, incarnation: 0 })
    }

    fn get_digest(&mut self, value: &Value) -> Digest {
        let text = value.as_str().filter(|text| text.len() == 8);
        let digest = text.and_then(|text| Digest::from_str_radix(text, 16).ok());
        digest.unwrap_or_else(|| self.intern_name(&value.to_string()) as Digest)
    }

    fn get_object(&mut self, name: &str) -> ObjectId {
        ObjectId(self.get_number('o', name))
    }

    fn get_reference(&mut self, name: &str) -> ReferenceId {
        ReferenceId(self.get_number('r', name))
    }

    fn get_gift(&mut self, name: &str) -> GiftId {
        GiftId(self.get_number('g', name))
    }

    fn get_number(&mut self, prefix: char, name: &str) -> u64 {
        name.strip_prefix(prefix).and_then(parse_canonical).unwrap_or_else(|| self.intern_name(name))
    }

    fn intern_name(&mut self, name: &str) -> u64 {
        let next_number = u64::MAX - self.numbers.len() as u64;
        *self.numbers.entry(name.to_owned()).or_insert(next_number)
    }
}
