//! Time bounds of one node's calls and handoffs, on its own clock.

use std::ops::Range;
use std::time::Duration;

use super::Summary;
use crate::report::add_violation;
use crate::{CallId, Event, GiftId, Options, Record, Report};

/// Something that must end within a time bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Operation {
    Call { call: CallId, deadline: Option<Duration> },
    Handoff(GiftId),
}

/// When an operation began.
#[derive(Clone, Copy, Debug)]
pub(super) struct Start {
    pub time_us: u64,
    is_before_exit: bool,
}

pub(super) struct TimingChecker<'a> {
    options: &'a Options,
    /// The time of the latest event.
    time_us: u64,
    exit_us: Option<u64>,
    pauses: Vec<Range<u64>>,
    /// Operations over their bound. A pause that is recorded later may still explain them.
    overdue: Vec<(Operation, Duration, Range<u64>)>,
}

impl<'a> TimingChecker<'a> {
    pub fn new(options: &'a Options) -> Self {
        Self { options, time_us: 0, exit_us: None, pauses: Vec::new(), overdue: Vec::new() }
    }

    pub fn add_record(&mut self, Record { time_us, event }: Record) {
        self.time_us = time_us;
        match event {
            Event::Pause { duration_us } => self.pauses.push(time_us.saturating_sub(duration_us)..time_us),
            Event::Exit => self.exit_us = Some(time_us),
            _ => {}
        }
    }

    /// Returns the latest time at which the node is known to have been in service.
    pub fn get_last_active_us(&self) -> u64 {
        self.exit_us.unwrap_or(self.time_us)
    }

    pub fn start_operation(&self) -> Start {
        Start { time_us: self.time_us, is_before_exit: self.exit_us.is_none() }
    }

    /// Notes that `operation` lasted at least until the latest event.
    pub fn end_operation(&mut self, operation: Operation, start: Start) {
        let bound = match operation {
            Operation::Call { deadline, .. } => deadline.unwrap_or(Duration::MAX),
            Operation::Handoff(_) => self.options.handoff_timeout,
        };
        if self.options.exceeds_bound(self.time_us.saturating_sub(start.time_us), bound) {
            self.overdue.push((operation, bound, start.time_us..self.time_us));
        }
    }

    /// Notes that the history stops before the end of `operation`.
    pub fn abandon_operation(&mut self, operation: Operation, start: Start, report: &mut Report) {
        if start.is_before_exit && self.exit_us.is_some() {
            report_operation(operation, "had not ended at the orderly exit", report);
        } else {
            self.end_operation(operation, start);
        }
    }

    pub fn finish(self, summary: &mut Summary) {
        summary.last_active_us = self.get_last_active_us();
        let report = &mut summary.report;
        for (operation, bound, interval) in self.overdue {
            let get_overlap =
                |pause: &Range<u64>| pause.end.min(interval.end).saturating_sub(pause.start.max(interval.start));
            let active_us = (interval.end - interval.start).saturating_sub(self.pauses.iter().map(get_overlap).sum());
            if self.options.exceeds_bound(active_us, bound) {
                let active = Duration::from_micros(active_us);
                report_operation(operation, &format!("was pending for {active:?}; its bound is {bound:?}"), report);
            }
        }
        summary.pauses = self.pauses;
    }
}

fn report_operation(operation: Operation, problem: &str, report: &mut Report) {
    match operation {
        Operation::Call { call, .. } => add_violation!(report, UnboundedCall, "call {call} {problem}"),
        Operation::Handoff(gift) => add_violation!(report, UnboundedHandoff, "the handoff of {gift} {problem}"),
    }
}
