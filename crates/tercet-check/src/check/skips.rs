//! Checks the calls that ran behind one of their reference that never ran.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::index::JoinedReference;
use super::lineage::Lineage;
use super::restarts::Host;
use crate::report::add_violation;
use crate::summary::{RefusalPeriod, Summary};
use crate::{CallId, NodeName, Options, Report};

/// The calls that each need one of a host's refusals.
struct RefusedCalls<'a> {
    periods: &'a [RefusalPeriod],
    /// The calls that their callers saw refused, each from its start to its end.
    reported: Vec<Range<u64>>,
    /// The calls of unknown outcome that were skipped before their deadlines, each from its start to the next run.
    skipped: Vec<(Range<u64>, CallId)>,
}

#[derive(Default)]
pub(super) struct SkipChecker<'a> {
    hosts: FxHashMap<NodeName, RefusedCalls<'a>>,
}

impl<'a> SkipChecker<'a> {
    pub fn check_reference(
        &mut self,
        reference: &JoinedReference<'_>,
        lineage: &Lineage,
        host: Option<&Host<'a>>,
        options: &Options,
        report: &mut Report,
    ) {
        let find_process = |time_us| host.filter(|_| options.shared_clock)?.find_summary_at(time_us);
        for interval in &reference.held.overloaded_calls {
            // Either process may have refused a call that spans a restart.
            if let Some((first, last)) = find_process(interval.start).zip(find_process(interval.end))
                && first.node == last.node
            {
                self.get_refused_calls(first).reported.push(interval.clone());
            }
        }
        let Some(execution) = reference.execution else { return };
        for call in lineage.missing_calls.iter_calls() {
            let runs = &execution.runs_after_gaps;
            let Some(&(position, later_run_us)) = runs.get(runs.partition_point(|run| run.0 < call.position)) else {
                return;
            };
            let (skipped, later) = (reference.get_call(call.position), reference.get_call(position));
            if let Some(dependent) = call.details.first_dependent.and_then(|first| execution.find_call_from(first)) {
                let later = dependent.id;
                add_violation!(
                    report,
                    ReferenceOrder,
                    "call {later} ran, although the detached call {skipped} had not"
                );
            } else if reference.holder.truncated && call.gift_count == u32::MAX {
                // The lost events may have shown a refusal by the holder's own node, or an earlier deadline.
            } else if call.precedes_early_result && call.gift_count != u32::MAX {
                // A refusal would have reached the caller before that result, and the program has read the outcome.
                add_violation!(report, ReferenceOrder, "call {later} ran, although {skipped} had not");
            } else if let Some(process) = find_process(later_run_us).filter(|_| later_run_us < call.expiry_us) {
                self.get_refused_calls(process).skipped.push((call.details.send_us..later_run_us, skipped));
            }
        }
    }

    fn get_refused_calls(&mut self, host: &'a Summary) -> &mut RefusedCalls<'a> {
        let create = || RefusedCalls { periods: &host.refusals, reported: Vec::new(), skipped: Vec::new() };
        self.hosts.entry(host.node).or_insert_with(create)
    }

    /// Checks that each early skip has a refusal of its own, beside those that callers have reported.
    pub fn finish(self, report: &mut Report) {
        for RefusedCalls { periods, reported, skipped } in self.hosts.into_values() {
            let Some((_, first)) = skipped.first() else { continue };
            let all_calls = reported.iter().chain(skipped.iter().map(|skip| &skip.0)).cloned().collect();
            if let count @ 1.. = count_unmatched_calls(periods, all_calls) - count_unmatched_calls(periods, reported) {
                let total = skipped.len();
                add_violation!(
                    report,
                    ReferenceOrder,
                    "of {total} calls that were skipped before their deadlines, such as {first}, {count} had no refusal"
                );
            }
        }
    }
}

/// Gives the call that ends first the earliest refusal in its interval, which matches as many calls as possible.
fn count_unmatched_calls(periods: &[RefusalPeriod], mut calls: Vec<Range<u64>>) -> usize {
    let mut periods = periods.to_vec();
    calls.sort_unstable_by_key(|interval| interval.end);
    let is_unmatched = |interval: &&Range<u64>| {
        let first_index = periods.partition_point(|period| period.end_us < interval.start);
        let mut candidates = periods[first_index..].iter_mut().take_while(|period| period.start_us <= interval.end);
        candidates.find(|period| period.call_count > 0).map(|period| period.call_count -= 1).is_none()
    };
    calls.iter().filter(is_unmatched).count()
}
