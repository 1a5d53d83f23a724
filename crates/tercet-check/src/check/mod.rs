//! The second stage of a check: joins the summaries of all nodes.

mod calls;
mod handoff;
mod index;
mod lineage;
mod missing;
mod restarts;
mod skips;

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::report::add_violation;
use crate::summary::{Execution, Origin, Summary};
use crate::{GiftId, NodeName, Options, Report};
use index::{Index, JoinedReference};
use lineage::{Defect, Lineage};
use restarts::PersistentObjects;
use skips::SkipChecker;

/// Monotonic clocks are assumed to differ in rate by less than one part in this many.
const CLOCK_RATE_TOLERANCE: u64 = 100;

/// Checks summaries that all have the same block size.
pub(crate) fn check_summaries(summaries: &[Summary], options: &Options) -> Report {
    let mut report = Report::default();
    summaries.iter().for_each(|summary| report.add_report(&summary.report));
    let persistent = PersistentObjects::join(summaries, options, &mut report);
    let index = Index::build(summaries, &persistent, &mut report);
    let lineages = lineage::trace_lineages(&index, options, &mut report);
    let mut skips = SkipChecker::default();
    for (reference, lineage) in index.references.iter().zip(&lineages) {
        check_validity(reference, lineage, &mut report);
        let host = index.get_host(lineage.object);
        let host_lag_us = host.zip(reference.execution).map_or(0, |(host, execution)| {
            options.compute_clock_lag_us(host.get_first_summary().node, execution.last_run_us)
        });
        if options.shared_clock {
            handoff::check_failure(reference, host_lag_us, &mut report);
            handoff::check_progress(reference, host, options, &mut report);
        }
        if options.fault_free {
            check_retention(reference, lineage, &index, options, &mut report);
        }
        if let Some(execution) = reference.execution {
            if let Some(expected) = lineage.object.filter(|&object| object != execution.object) {
                let (id, actual) = (execution.reference, execution.object);
                add_violation!(report, WrongObject, "{id} names {expected}, but its calls ran on {actual}");
                continue;
            }
            check_gift_order(execution, lineage, options, &mut report);
            check_revocation(execution, lineage, options, &mut report);
            // The clocks of two starts may be unrelated.
            if options.shared_clock || host.is_none_or(|host| !host.has_restarted()) {
                check_lifetime(execution, lineage, host_lag_us, options, &mut report);
            }
        }
        calls::check_calls(reference, lineage, host, &mut report);
        skips.check_reference(reference, lineage, host, options, &mut report);
    }
    skips.finish(&mut report);
    check_certificates(summaries, &index, &mut report);
    report.set_verdict(options.missing_histories);
    report
}

/// Checks that a reference that must not work did not.
fn check_validity(reference: &JoinedReference<'_>, lineage: &Lineage, report: &mut Report) {
    let id = reference.held.id;
    match lineage.defect.filter(|_| reference.has_worked()) {
        Some(Defect::ForbiddenGift(gift)) => {
            add_violation!(report, GrantExceeded, "{id} worked, although a grant forbids the onward gift {gift}");
        }
        Some(Defect::NoResult(call)) => {
            add_violation!(report, PipelineWithoutResult, "{id} worked, although call {call} returned no reference");
        }
        None => {}
    }
}

fn check_gift_order(execution: &Execution, lineage: &Lineage, options: &Options, report: &mut Report) {
    let Some(first) = execution.find_call_from(0) else { return };
    let overtaken = lineage.last_predecessor.filter(|predecessor| predecessor.epoch >= first.epoch);
    let unexpired = lineage
        .last_expiring_predecessor
        .filter(|&(expiry_us, _)| options.shared_clock && execution.first_run_us < expiry_us);
    if let Some(predecessor) = lineage.missing_predecessor.or(unexpired.unzip().1).or(overtaken.map(|call| call.id)) {
        add_violation!(report, GiftOrder, "call {} ran before {predecessor}, which preceded the gift", first.id);
    }
}

/// Checks that no call started after a revocation.
fn check_revocation(execution: &Execution, lineage: &Lineage, options: &Options, report: &mut Report) {
    let Some(last) = execution.find_call_up_to(u32::MAX) else { return };
    if let Some((revoked_us, gift)) = lineage.revocation {
        let follows_marker = lineage.revocation_epoch.is_some_and(|epoch| epoch < last.epoch);
        if follows_marker || (options.shared_clock && revoked_us < execution.last_run_us) {
            add_violation!(report, RunAfterRevoke, "call {} started after the revocation of {gift}", last.id);
        }
    }
}

/// Checks that no call started after the lifetime of a grant.
fn check_lifetime(execution: &Execution, lineage: &Lineage, host_lag_us: u64, options: &Options, report: &mut Report) {
    if let Some((expiry_us, last)) = lineage.expiry_us.zip(execution.find_call_up_to(u32::MAX))
        && options
            .exceeds_bound(execution.last_run_us.saturating_sub(expiry_us.saturating_add(host_lag_us)), Duration::ZERO)
    {
        add_violation!(report, GrantExceeded, "call {} started after the lifetime of its grant", last.id);
    }
}

/// Checks that the object outlived the reference.
fn check_retention(
    reference: &JoinedReference<'_>,
    lineage: &Lineage,
    index: &Index<'_>,
    options: &Options,
    report: &mut Report,
) {
    let held = reference.held;
    let is_acquired = matches!(held.origin, Origin::Acquired(_));
    let must_break = lineage.missing_predecessor.is_some()
        || lineage.missing_calls.iter_calls().any(|call| call.details.first_dependent.is_some());
    let may_end_early = must_break
        || lineage.revocation.is_some()
        || lineage.has_truncated_giver
        || lineage.grant.lifetime_ms.is_some();
    if may_end_early || !(is_acquired || held.working_since_us.is_some()) {
        return;
    }
    let lifetime_us = index.get_host(lineage.object).and_then(|host| host.lifetime_us);
    let Some((object, (created_us, dropped_us))) = lineage.object.zip(lifetime_us) else { return };
    let is_dropped_early = if options.shared_clock {
        dropped_us < held.held_until_us
    } else {
        // The creation precedes the first success and the release precedes the drop, so compare durations.
        let held_us = held.working_since_us.map_or(0, |since_us| held.held_until_us.saturating_sub(since_us));
        dropped_us.saturating_sub(created_us) + 1 < held_us - held_us / CLOCK_RATE_TOLERANCE
    };
    if is_dropped_early {
        let holder = reference.holder.node;
        add_violation!(report, DropWhileHeld, "{object} was dropped while {holder} held {}", held.id);
    }
}

/// Checks that each certificate worked at most once, and only for its recipient.
fn check_certificates(summaries: &[Summary], index: &Index<'_>, report: &mut Report) {
    let mut users = FxHashMap::<GiftId, NodeName>::default();
    let mut check_presentation = |gift: GiftId, node: NodeName, has_worked: bool| {
        let expected_identity = index.gifts.get(&gift).map(|given| given.recipient_identity);
        report.counts.inconclusive_gifts += u64::from(expected_identity.is_none());
        if !has_worked {
            return;
        }
        if let Some(identity) = expected_identity.filter(|&identity| identity != node.identity) {
            add_violation!(report, WrongRecipient, "{gift} names n{identity}, but worked for {node}");
        } else if let Some(other_node) = users.insert(gift, node) {
            add_violation!(report, CertificateReused, "{gift} worked for {other_node} and again for {node}");
        }
    };
    for reference in &index.references {
        match reference.held.origin {
            Origin::Acquired(_) => {}
            Origin::Pipelined(gift, _) if !index.gifts.contains_key(&gift) => {}
            Origin::Gift(gift) | Origin::Pipelined(gift, _) => {
                check_presentation(gift, reference.holder.node, reference.has_worked());
            }
        }
    }
    for summary in summaries {
        summary.accepted_presentations.iter().for_each(|&gift| check_presentation(gift, summary.node, true));
    }
}
