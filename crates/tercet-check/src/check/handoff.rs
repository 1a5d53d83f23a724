//! What the outcome of a handoff promises about later calls. These checks compare the times of different nodes.

use std::ops::Range;

use super::index::JoinedReference;
use super::restarts::Host;
use crate::report::add_violation;
use crate::summary::{Origin, Summary};
use crate::{Options, Report};

/// Checks that no call started after the holder learned that the handoff had failed.
pub(super) fn check_failure(reference: &JoinedReference<'_>, host_lag_us: u64, report: &mut Report) {
    if let (Some(failed_us), Some(execution)) = (reference.held.failed_us, reference.execution)
        && let Some(delay_us @ 1..) = execution.last_run_us.checked_sub(failed_us + host_lag_us)
    {
        let id = execution.reference;
        add_violation!(report, RunAfterFailedHandoff, "a call on {id} started {delay_us} us after its handoff failed");
    }
}

/// Checks that a confirmed gift needed only its holder and its host.
pub(super) fn check_progress(
    reference: &JoinedReference<'_>,
    host: Option<&Host<'_>>,
    options: &Options,
    report: &mut Report,
) {
    let (Origin::Gift(gift) | Origin::Pipelined(gift, _)) = reference.held.origin else { return };
    let (held, Some(bound), Some(host)) = (reference.held, options.max_gift_delay, host) else { return };
    // A detached call has no end, and may have been refused. Only its start shows that it has waited.
    let has_run = |position| reference.execution.is_some_and(|execution| execution.contains_position(position));
    let detached_call =
        held.unanswered_calls.iter().find(|call| call.details.first_dependent.is_some() && has_run(call.position));
    let detached_since_us = detached_call.and_then(|call| Some(call.details.send_us.max(held.working_since_us?)));
    let Some(since_us) = held.stalled_since_us.into_iter().chain(detached_since_us).min() else { return };
    let wait = since_us..since_us.saturating_add(bound.saturating_add(options.slack).as_micros() as u64);
    if reference.execution.is_none_or(|execution| execution.first_run_us > wait.end)
        && let Some(host) = host.find_summary_at(wait.start)
        && [reference.holder, host].into_iter().all(|node| was_in_service(node, &wait, options))
    {
        add_violation!(report, StalledGift, "no call through the confirmed gift {gift} started within {bound:?}");
    }
}

fn was_in_service(summary: &Summary, interval: &Range<u64>, options: &Options) -> bool {
    let mut interruptions = options.list_outages(summary.node).chain(&summary.pauses);
    summary.last_active_us >= interval.end
        && !interruptions.any(|other| other.start < interval.end && interval.start < other.end)
}
