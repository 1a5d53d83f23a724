//! Simulated time, the event queue, and the record of what happened.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use crate::Coverage;
use crate::network::NetworkEvent;

pub enum Event {
    Network(NetworkEvent),
    /// Lets the process of this node read its sockets and run its timers.
    WakeNode(usize),
    StartNode(usize),
}

#[derive(Default)]
pub struct Timeline {
    /// The true time since the start. Each process has a clock of its own.
    pub now: Duration,
    pub trace: Option<String>,
    pub coverage: Coverage,
    events: BTreeMap<(Duration, u64), Event>,
    next_sequence: u64,
}

impl Timeline {
    pub fn new(is_traced: bool) -> Self {
        Self { trace: is_traced.then(String::new), ..Self::default() }
    }

    pub fn schedule_event(&mut self, time: Duration, event: Event) {
        self.events.insert((time.max(self.now), self.next_sequence), event);
        self.next_sequence += 1;
    }

    /// Advances to the next event and returns it, or advances to `deadline` if that is earlier.
    pub fn pop_event(&mut self, deadline: Duration) -> Option<Event> {
        let entry = self.events.first_entry().filter(|entry| entry.key().0 <= deadline);
        self.now = entry.as_ref().map_or(deadline.max(self.now), |entry| entry.key().0);
        entry.map(|entry| entry.remove())
    }

    pub fn write_trace(&mut self, node: usize, message: fmt::Arguments<'_>) {
        if let Some(trace) = &mut self.trace {
            trace.push_str(&format!("{:>11.6} n{node} {message}\n", self.now.as_secs_f64()));
        }
    }

    /// Counts the variant names of `value` under `category`. Other data in `value` is ignored.
    pub fn count_variant(&mut self, category: &str, value: &dyn fmt::Debug) {
        let text = format!("{value:?}");
        let end = text.find(|character: char| !character.is_ascii_alphabetic() && character != '(');
        let variants = text[..end.unwrap_or(text.len())].trim_end_matches('(').replace('(', " ");
        *self.coverage.entry(format!("{category}: {variants}")).or_default() += 1;
    }
}
