//! Checks the calls that ran behind one of their reference that never ran.

use rustc_hash::FxHashMap;

use super::index::JoinedReference;
use super::lineage::Lineage;
use crate::report::add_violation;
use crate::summary::{RefusalPeriod, Summary};
use crate::{CallId, NodeName, Options, Report};

/// A call of unknown outcome that was skipped before its deadline. Only a refusal by its host explains that.
#[derive(Clone, Copy)]
struct EarlySkip {
    skipped: CallId,
    later: CallId,
    send_us: u64,
    later_run_us: u64,
}

#[derive(Default)]
pub(super) struct SkipChecker<'a> {
    early_skips: FxHashMap<NodeName, (&'a [RefusalPeriod], Vec<EarlySkip>)>,
}

impl<'a> SkipChecker<'a> {
    pub fn check_reference(
        &mut self,
        reference: &JoinedReference<'_>,
        lineage: &Lineage,
        host: Option<&'a Summary>,
        options: &Options,
        report: &mut Report,
    ) {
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
            } else if call.precedes_early_result && call.details.first_dependent.is_none() {
                // A refusal would have reached the caller before that result.
                add_violation!(report, ReferenceOrder, "call {later} ran, although {skipped} had not");
            } else if let Some(host) = host.filter(|_| options.shared_clock && later_run_us < call.expiry_us) {
                let skip = EarlySkip { skipped, later, send_us: call.details.send_us, later_run_us };
                self.early_skips.entry(host.node).or_insert((&host.refusals, Vec::new())).1.push(skip);
            }
        }
    }

    /// Assigns each early skip a refusal of its own, from a period between its call and the next run.
    pub fn finish(self, report: &mut Report) {
        for (periods, mut skips) in self.early_skips.into_values() {
            let mut periods = periods.to_vec();
            // Taking the earliest refusal for the earliest run finds an assignment if one exists.
            skips.sort_unstable_by_key(|skip| skip.later_run_us);
            for EarlySkip { skipped, later, send_us, later_run_us } in skips {
                let first_index = periods.partition_point(|period| period.end_us < send_us);
                let mut candidates =
                    periods[first_index..].iter_mut().take_while(|period| period.start_us <= later_run_us);
                match candidates.find(|period| period.call_count > 0) {
                    Some(period) => period.call_count -= 1,
                    None => add_violation!(
                        report,
                        ReferenceOrder,
                        "call {later} ran, although {skipped} had neither run, expired nor been refused"
                    ),
                }
            }
        }
    }
}
