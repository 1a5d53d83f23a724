//! A batch of seeds that grows with the machine. `docs/testing.md` describes how to run more.

use std::hint::black_box;
use std::num::NonZeroUsize;

use tercet_proto::Time;

const SEEDS_PER_THREAD: usize = 200;
/// The seeds of this many threads reach every expected outcome.
const MIN_THREAD_COUNT: usize = 2;

#[test]
fn seeded_batch_passes_and_reaches_rare_outcomes() {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).max(MIN_THREAD_COUNT);
    let seeds = 0..(thread_count * SEEDS_PER_THREAD) as u64;
    let report = tercet_sim::run_seeds(seeds, thread_count, 1, tercet_sim::run_seed);
    assert!(report.failures.is_empty(), "reproduce with `tercet-sim trace SEED`: {:#?}", report.failures);
    for expected in [
        "call: Ok",
        "call: Err NotExecuted Expired",
        "handoff: Err CallDropped",
        "call: Err NotExecuted NotGranted",
        "call: Err NotExecuted Limit LimitError",
        "call: Err OutcomeUnknown BrokenReference Session Reset",
        "confirmed reference: Err Revoked",
        "confirmed reference: Err Session LeaseExpired",
        "fault: Rejection",
        "fault: Suspend",
        "gift: FromSource",
        "gift: Unconfirmed",
        "handoff: Err HandoffTimeout",
        "handoff: Err HostRestarted",
        "handoff: Err PipelineFailed",
        "improper presentation: Err AlreadyRedeemed",
        "improper presentation: Err WrongRecipient",
        "preempted payloads",
        "resumed sessions",
        "stream: Ok",
    ] {
        assert!(
            report.coverage.get(expected).is_some_and(|&count| count > 0),
            "no seed reached {expected:?}: {:#?}",
            report.coverage
        );
    }
}

#[test]
fn seed_reproduces_its_trace() {
    for seed in 0..20 {
        let (trace, _) = tercet_sim::trace_seed(seed);
        assert!(trace.contains("Run {"), "the trace of seed {seed} has no call");
        assert!(trace == tercet_sim::trace_seed(seed).0, "two traces of seed {seed} differ");
    }
}

#[test]
fn skip_no_call_before_its_deadline_at_a_paused_host() {
    tercet_sim::run_seed(7_061_126).unwrap();
}

/// This package is optimized in every profile. See `journal/bugs/client-helpers/miscompiled-deadline.md`.
#[test]
fn absent_deadline_stays_absent_in_optimized_code() {
    #[inline(never)]
    fn has_limited_deadline(deadline: Option<Time>, limit: Time) -> [bool; 2] {
        let limited = [deadline.map(|time| time.min(limit)), deadline.map(|time| time.max(limit))];
        limited.map(|deadline| deadline.is_some())
    }
    assert_eq!(has_limited_deadline(black_box(None), black_box(Time::ZERO)), [false; 2]);
}

#[test]
fn count_the_timeout_of_a_large_call_from_the_end_of_its_wait_for_memory() {
    tercet_sim::run_seed(7_136_374).unwrap();
}

#[test]
fn count_the_timeout_of_a_large_call_from_the_confirmation_of_its_promise() {
    tercet_sim::run_seed(50_020_601).unwrap();
}
