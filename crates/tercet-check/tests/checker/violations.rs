//! Plants one violation of each guarantee, beside the most similar correct history.

mod restarts;

use std::time::Duration;

use tercet_check::ViolationKind::{self, *};
use tercet_check::{
    CallId, Event, GiftId, History, NodeName, ObjectId, Options, Outage, Outcome, ReferenceId, Report, Verdict,
    check_histories,
};

use crate::{check_as_fleet, get_kinds};

const HOST: usize = 0;
const GIVER: usize = 1;
const RECIPIENT: usize = 2;
const NEXT_RECIPIENT: usize = 3;
const OBJECT: ObjectId = ObjectId(1);
const GIFT: GiftId = GiftId(RECIPIENT as u64);
const REQUEST_DIGEST: u32 = 7;
const REPLY_DIGEST: u32 = 8;
const RESULT: Outcome = Outcome::Result(REPLY_DIGEST);

/// Four nodes on one clock. A node's index is also the ID of its reference, and of the gift that it received.
#[derive(Clone)]
struct Scenario {
    histories: Vec<History>,
    call_counts: [u32; 4],
    time_us: u64,
    options: Options,
}

fn get_reference(holder: usize) -> ReferenceId {
    ReferenceId(holder as u64)
}

impl Scenario {
    /// The host creates the object, and the giver acquires it.
    fn new() -> Self {
        let histories = (0..4).map(|identity| History::new(NodeName { identity, incarnation: 0 })).collect();
        Self { histories, call_counts: [0; 4], time_us: 0, options: Options::default() }
            .add_event(HOST, Event::Create { object: OBJECT })
            .add_event(GIVER, Event::Acquire { reference: get_reference(GIVER), object: OBJECT })
    }

    fn add_event(&self, node: usize, event: Event) -> Self {
        let mut scenario = Self { time_us: self.time_us + 1, ..self.clone() };
        scenario.histories[node].push(scenario.time_us, event);
        scenario
    }

    fn advance_seconds(&self, seconds: u64) -> Self {
        Self { time_us: self.time_us + seconds * 1_000_000, ..self.clone() }
    }

    fn with_options(&self, options: Options) -> Self {
        Self { options, ..self.clone() }
    }

    fn send_call(&self, holder: usize) -> Self {
        self.send_method(holder, 0, false)
    }

    fn send_method(&self, holder: usize, method: u8, streaming: bool) -> Self {
        let call = CallId { reference: get_reference(holder), position: self.call_counts[holder] };
        let event = Event::Send { call, method, digest: REQUEST_DIGEST, deadline_ms: 1000, streaming };
        let mut scenario = self.add_event(holder, event);
        scenario.call_counts[holder] += 1;
        scenario
    }

    fn run_call(&self, holder: usize, position: u32) -> Self {
        self.add_event(HOST, create_run(holder, position, OBJECT, REQUEST_DIGEST))
    }

    fn end_call(&self, holder: usize, position: u32, outcome: Outcome) -> Self {
        self.add_event(holder, Event::End { call: CallId { reference: get_reference(holder), position }, outcome })
    }

    fn complete_call(&self, holder: usize) -> Self {
        let position = self.call_counts[holder];
        self.send_call(holder).run_call(holder, position).end_call(holder, position, RESULT)
    }

    fn give_reference(&self, giver: usize, holder: usize) -> Self {
        let (gift, recipient) = (GiftId(holder as u64), self.histories[holder].node);
        self.add_event(giver, Event::Give { gift, reference: get_reference(giver), recipient })
    }

    fn receive_gift(&self, holder: usize, gift: GiftId) -> Self {
        self.add_event(holder, Event::Receive { gift, reference: get_reference(holder) })
    }

    fn complete_handoff(&self, giver: usize, holder: usize) -> Self {
        let gift = GiftId(holder as u64);
        let received = self.give_reference(giver, holder).receive_gift(holder, gift);
        received.add_event(holder, Event::Settle { gift, confirmed: true })
    }

    fn get_report(&self) -> Report {
        check_histories(&self.histories, &self.options)
    }

    /// Asserts the result of both checks, after every node has exited.
    #[track_caller]
    fn assert_violations<const COUNT: usize>(&self, expected: [ViolationKind; COUNT]) {
        let scenario = (0..4).fold(self.clone(), |scenario, node| scenario.add_event(node, Event::Exit));
        for report in [scenario.get_report(), check_as_fleet(&scenario.histories, &self.options)] {
            assert_eq!(get_kinds(&report), expected.into(), "{report}");
            assert_eq!(report.verdict, if COUNT == 0 { Verdict::Pass } else { Verdict::Fail }, "{report}");
        }
    }
}

fn create_run(holder: usize, position: u32, object: ObjectId, digest: u32) -> Event {
    let call = CallId { reference: get_reference(holder), position };
    Event::Run { call, object, digest, reply_digest: Some(REPLY_DIGEST) }
}

#[test]
fn outcome_must_match_the_number_of_runs() {
    let sent = Scenario::new().send_call(GIVER);
    sent.end_call(GIVER, 0, RESULT).assert_violations([ResultWithoutRun]);
    sent.end_call(GIVER, 0, Outcome::NotExecuted).assert_violations([]);
    sent.end_call(GIVER, 0, Outcome::Unknown).assert_violations([]);

    let executed = sent.run_call(GIVER, 0);
    executed.end_call(GIVER, 0, Outcome::NotExecuted).assert_violations([NotExecutedRan]);
    for outcome in [RESULT, Outcome::Unknown] {
        executed.end_call(GIVER, 0, outcome).assert_violations([]);
        executed.end_call(GIVER, 0, outcome).run_call(GIVER, 0).assert_violations([DuplicateRun]);
    }
    Scenario::new().run_call(GIVER, 0).assert_violations([RunWithoutSend]);
}

#[test]
fn call_must_run_on_the_named_object_at_its_host() {
    let other_object = ObjectId(2);
    let scenario = Scenario::new().add_event(HOST, Event::Create { object: other_object });
    let sent = scenario.complete_handoff(GIVER, RECIPIENT).send_call(RECIPIENT).end_call(RECIPIENT, 0, RESULT);
    let misdelivered = sent.add_event(HOST, create_run(RECIPIENT, 0, other_object, REQUEST_DIGEST));
    misdelivered.assert_violations([WrongObject]);
    misdelivered.run_call(RECIPIENT, 0).assert_violations([WrongObject, DuplicateRun]);
    let on_other_node = sent.add_event(NEXT_RECIPIENT, create_run(RECIPIENT, 0, OBJECT, REQUEST_DIGEST));
    on_other_node.assert_violations([WrongObject]);
}

#[test]
fn digests_must_match() {
    let sent = Scenario::new().send_call(GIVER);
    for outcome in [RESULT, Outcome::Unknown] {
        let executed = sent.add_event(HOST, create_run(GIVER, 0, OBJECT, 99));
        executed.end_call(GIVER, 0, outcome).assert_violations([WrongRequest]);
    }
    for sent in [sent, Scenario::new().send_method(GIVER, 0, true)] {
        sent.run_call(GIVER, 0).end_call(GIVER, 0, Outcome::Result(99)).assert_violations([WrongReply]);
    }
}

#[test]
fn call_must_end_within_its_deadline() {
    let sent = Scenario::new().send_call(GIVER);
    sent.assert_violations([UnboundedCall]);
    assert_eq!(sent.get_report().verdict, Verdict::Pass, "the caller was killed before the deadline");

    let overdue = sent.advance_seconds(20);
    overdue.end_call(GIVER, 0, Outcome::Unknown).assert_violations([UnboundedCall]);
    assert_eq!(get_kinds(&overdue.send_call(GIVER).get_report()), [UnboundedCall].into());
    let end_after_pause =
        |duration_us| overdue.end_call(GIVER, 0, Outcome::Unknown).add_event(GIVER, Event::Pause { duration_us });
    end_after_pause(19_000_000).assert_violations([]);
    end_after_pause(5_000_000).assert_violations([UnboundedCall]);

    let streaming = Scenario::new().send_method(GIVER, 0, true);
    streaming.advance_seconds(20).end_call(GIVER, 0, Outcome::Unknown).assert_violations([]);
}

#[test]
fn calls_on_a_reference_must_run_in_order_without_gaps() {
    let overtaken = Scenario::new().send_call(GIVER).complete_call(GIVER);
    overtaken.run_call(GIVER, 0).end_call(GIVER, 0, RESULT).assert_violations([ReferenceOrder]);
    overtaken.end_call(GIVER, 0, Outcome::Unknown).assert_violations([ReferenceOrder]);
    overtaken.end_call(GIVER, 0, Outcome::NotExecuted).assert_violations([]);
}

#[test]
fn calls_before_a_gift_must_run_first_along_a_chain() {
    let sent = Scenario::new().send_call(GIVER);
    let chain = sent.complete_handoff(GIVER, RECIPIENT).complete_handoff(RECIPIENT, NEXT_RECIPIENT);
    assert_eq!(chain.get_report().counts.order_races, 1);
    for holder in [RECIPIENT, NEXT_RECIPIENT] {
        chain.run_call(GIVER, 0).complete_call(holder).end_call(GIVER, 0, RESULT).assert_violations([]);
        let overtaken = chain.complete_call(holder);
        overtaken.run_call(GIVER, 0).end_call(GIVER, 0, RESULT).assert_violations([GiftOrder]);
        overtaken.end_call(GIVER, 0, Outcome::Unknown).assert_violations([GiftOrder]);
        overtaken.end_call(GIVER, 0, Outcome::NotExecuted).assert_violations([GiftOrder]);
    }
}

#[test]
fn gift_may_pass_a_refused_call_only_after_the_program_has_read_the_error() {
    let (sent, call) = (Scenario::new().send_call(GIVER), CallId { reference: get_reference(GIVER), position: 0 });
    let read_error = |scenario: &Scenario| scenario.end_call(GIVER, 0, Outcome::NotExecuted);
    let give = |scenario: &Scenario| scenario.complete_handoff(GIVER, RECIPIENT);
    give(&read_error(&sent)).complete_call(RECIPIENT).assert_violations([]);
    read_error(&give(&sent)).assert_violations([]);
    read_error(&give(&sent)).complete_call(RECIPIENT).assert_violations([GiftOrder]);
    for event in [Event::Detach { call }, Event::Abandon { call }] {
        let detached = sent.add_event(GIVER, event).advance_seconds(2);
        give(&detached).run_call(GIVER, 0).complete_call(RECIPIENT).assert_violations([]);
        give(&detached).complete_call(RECIPIENT).assert_violations([GiftOrder]);
        give(&read_error(&detached)).complete_call(RECIPIENT).assert_violations([GiftOrder]);
    }
}

#[test]
fn no_call_may_run_behind_a_detached_call_that_never_ran() {
    let (sent, call) = (Scenario::new().send_call(GIVER), CallId { reference: get_reference(GIVER), position: 0 });
    for event in [Event::Detach { call }, Event::Abandon { call }] {
        let detached = sent.add_event(GIVER, event).advance_seconds(2);
        detached.assert_violations([]);
        detached.run_call(GIVER, 0).complete_call(GIVER).assert_violations([]);
        detached.complete_call(GIVER).assert_violations([ReferenceOrder]);
        for outcome in [Outcome::NotExecuted, Outcome::Expired, Outcome::Unknown] {
            detached.end_call(GIVER, 0, outcome).complete_call(GIVER).assert_violations([ReferenceOrder]);
        }
    }
    let skipped = sent.complete_call(GIVER);
    skipped.add_event(GIVER, Event::Detach { call }).assert_violations([ReferenceOrder]);
    let abandoned = skipped.add_event(GIVER, Event::Abandon { call });
    abandoned.assert_violations([]);
    abandoned.complete_call(GIVER).assert_violations([ReferenceOrder]);
}

#[test]
fn each_skip_before_a_deadline_needs_a_refusal_of_its_own() {
    let outages = vec![Outage { identity: HOST as u32, interval_us: 0..u64::MAX }];
    let start = Scenario::new().with_options(Options { shared_clock: true, outages, ..Options::default() });
    let refuse = |scenario: &Scenario, call_count| scenario.add_event(HOST, Event::Refuse { call_count });
    let send_calls = |scenario: &Scenario| scenario.send_call(GIVER).send_call(GIVER).send_call(GIVER);
    let time_out = |scenario: &Scenario| {
        (0..3).fold(scenario.advance_seconds(1), |scenario, position| {
            scenario.end_call(GIVER, position, Outcome::Unknown)
        })
    };
    let sent = send_calls(&start);
    time_out(&refuse(&sent, 2).run_call(GIVER, 2)).assert_violations([]);
    time_out(&refuse(&sent.run_call(GIVER, 2), 2)).assert_violations([]);
    time_out(&sent.run_call(GIVER, 2)).assert_violations([ReferenceOrder]);
    time_out(&refuse(&sent, 1).run_call(GIVER, 2)).assert_violations([ReferenceOrder]);
    let other_call = sent.add_event(RECIPIENT, Event::Acquire { reference: get_reference(RECIPIENT), object: OBJECT });
    let refuse_three_calls = |call_count| {
        let refused = refuse(&other_call.send_call(RECIPIENT), call_count).end_call(RECIPIENT, 0, Outcome::Overloaded);
        time_out(&refused.run_call(GIVER, 2))
    };
    refuse_three_calls(3).assert_violations([]);
    refuse_three_calls(2).assert_violations([ReferenceOrder]);
    // These refusals precede the calls, or follow the run.
    time_out(&send_calls(&refuse(&start, 2)).run_call(GIVER, 2)).assert_violations([ReferenceOrder]);
    time_out(&refuse(&refuse(&sent.run_call(GIVER, 2), 0), 2)).assert_violations([ReferenceOrder]);
}

#[test]
fn call_may_be_dropped_only_after_its_deadline() {
    for shared_clock in [false, true] {
        let sent = Scenario::new().with_options(Options { shared_clock, ..Options::default() }).send_call(GIVER);
        let call = CallId { reference: get_reference(GIVER), position: 0 };
        let shortened = sent.add_event(GIVER, Event::Shorten { call, remaining_us: 0 });
        sent.end_call(GIVER, 0, Outcome::Expired).assert_violations([EarlyExpiry]);
        for outcome in [Outcome::Unknown, Outcome::Expired] {
            let overtaken = sent.complete_call(GIVER).advance_seconds(1);
            overtaken.end_call(GIVER, 0, outcome).assert_violations([ReferenceOrder]);
            sent.advance_seconds(1).end_call(GIVER, 0, outcome).complete_call(GIVER).assert_violations([]);
            shortened.end_call(GIVER, 0, outcome).complete_call(GIVER).assert_violations([]);
        }
        shortened.end_call(GIVER, 0, Outcome::Expired).run_call(GIVER, 0).assert_violations([NotExecutedRan]);
    }
}

#[test]
fn gift_must_fail_if_a_call_that_was_pending_is_dropped() {
    let sent = Scenario::new().with_options(Options { shared_clock: true, ..Options::default() }).send_call(GIVER);
    for outcome in [Outcome::Unknown, Outcome::Expired] {
        let given_before = sent.complete_handoff(GIVER, RECIPIENT).advance_seconds(1).end_call(GIVER, 0, outcome);
        given_before.complete_call(RECIPIENT).assert_violations([GiftOrder]);
        let given_after = sent.advance_seconds(1).end_call(GIVER, 0, outcome).complete_handoff(GIVER, RECIPIENT);
        given_after.complete_call(RECIPIENT).assert_violations([]);
    }
    let cancelled = sent.end_call(GIVER, 0, Outcome::Unknown).complete_handoff(GIVER, RECIPIENT);
    cancelled.complete_call(RECIPIENT).assert_violations([GiftOrder]);
}

#[test]
fn confirmed_gift_must_not_wait_for_its_giver() {
    let options = Options { shared_clock: true, max_gift_delay: Some(Duration::from_secs(5)), ..Options::default() };
    let confirmed = Scenario::new().with_options(options.clone()).complete_handoff(GIVER, RECIPIENT);
    let sent = confirmed.send_method(RECIPIENT, 0, true);
    let finish_call = |scenario: &Scenario| scenario.run_call(RECIPIENT, 0).end_call(RECIPIENT, 0, RESULT);
    finish_call(&sent.advance_seconds(5)).assert_violations([]);
    sent.run_call(RECIPIENT, 0).advance_seconds(20).end_call(RECIPIENT, 0, RESULT).assert_violations([]);

    let stalled = sent.advance_seconds(20);
    stalled.end_call(RECIPIENT, 0, Outcome::Expired).assert_violations([StalledGift]);
    let list_interruptions = |node: usize| {
        let outages = vec![Outage { identity: node as u32, interval_us: 0..10_000_000 }];
        let paused = stalled.add_event(node, Event::Pause { duration_us: 19_000_000 });
        [paused, stalled.with_options(Options { outages, ..options.clone() })].each_ref().map(finish_call)
    };
    list_interruptions(GIVER).iter().for_each(|scenario| scenario.assert_violations([StalledGift]));
    [HOST, RECIPIENT].into_iter().flat_map(list_interruptions).for_each(|scenario| scenario.assert_violations([]));
}

#[test]
fn stalled_gift_is_reported_whatever_its_calls_timeouts() {
    let options = Options { shared_clock: true, max_gift_delay: Some(Duration::from_secs(5)), ..Options::default() };
    let confirmed = Scenario::new().with_options(options).complete_handoff(GIVER, RECIPIENT);
    let repeat_calls = |count, outcome| {
        (0..count).fold(confirmed.clone(), |scenario, position| {
            scenario.send_call(RECIPIENT).advance_seconds(1).end_call(RECIPIENT, position, outcome).advance_seconds(1)
        })
    };
    for outcome in [Outcome::Unknown, Outcome::Expired] {
        repeat_calls(20, outcome).assert_violations([StalledGift]);
        repeat_calls(4, outcome).complete_call(RECIPIENT).assert_violations([]);
    }
    repeat_calls(20, Outcome::NotExecuted).assert_violations([]);
    // The host's pause explains the first wait, and the second one is short.
    let paused = confirmed.send_method(RECIPIENT, 0, true).advance_seconds(7).end_call(RECIPIENT, 0, Outcome::Unknown);
    let resumed = paused.add_event(HOST, Event::Pause { duration_us: 7_000_000 }).advance_seconds(20);
    let expired = resumed.send_call(RECIPIENT).advance_seconds(2).end_call(RECIPIENT, 1, Outcome::Expired);
    expired.assert_violations([]);

    let (sent, call) =
        (confirmed.send_method(RECIPIENT, 0, true), CallId { reference: get_reference(RECIPIENT), position: 0 });
    let detached = sent.add_event(RECIPIENT, Event::Detach { call });
    detached.advance_seconds(20).run_call(RECIPIENT, 0).assert_violations([StalledGift]);
    detached.run_call(RECIPIENT, 0).advance_seconds(20).assert_violations([]);
    // The holder does not learn whether a detached call was refused.
    detached.advance_seconds(20).assert_violations([]);

    let heartbeat = Event::Refuse { call_count: 0 };
    let unfinished = sent.advance_seconds(20).add_event(RECIPIENT, heartbeat).add_event(HOST, heartbeat);
    assert_eq!(get_kinds(&unfinished.get_report()), [StalledGift].into());
}

#[test]
fn caller_may_be_killed_before_it_reads_a_refusal() {
    let sent = Scenario::new().with_options(Options { shared_clock: true, ..Options::default() }).send_call(GIVER);
    for (call_count, expected) in [(1, vec![]), (0, vec![ReferenceOrder])] {
        let skipped = sent.add_event(HOST, Event::Refuse { call_count }).complete_call(GIVER);
        assert_eq!(Vec::from_iter(get_kinds(&skipped.add_event(HOST, Event::Exit).get_report())), expected);
    }
}

#[test]
fn lost_refusal_causes_no_violation() {
    let start = Scenario::new().with_options(Options { shared_clock: true, ..Options::default() });
    let skipped = start.send_call(GIVER).send_call(GIVER).run_call(GIVER, 1);
    let timed_out = skipped.advance_seconds(1).end_call(GIVER, 0, Outcome::Unknown);
    for (mut scenario, node) in [(timed_out, HOST), (skipped.add_event(HOST, Event::Exit), GIVER)] {
        assert_eq!(scenario.get_report().verdict, Verdict::Fail);
        scenario.histories[node].truncated = true;
        assert_eq!(scenario.get_report().verdict, Verdict::Inconclusive, "node={node}");
    }
}

#[test]
fn calls_after_a_gift_may_run_later() {
    let sent = Scenario::new().complete_call(GIVER).complete_handoff(GIVER, RECIPIENT).send_call(GIVER);
    sent.complete_call(RECIPIENT).run_call(GIVER, 1).end_call(GIVER, 1, RESULT).assert_violations([]);
}

#[test]
fn handoff_must_settle_in_time_and_permanently() {
    let received = Scenario::new().give_reference(GIVER, RECIPIENT).receive_gift(RECIPIENT, GIFT);
    let failure = Event::Settle { gift: GIFT, confirmed: false };
    received.assert_violations([UnboundedHandoff]);
    received.advance_seconds(10).add_event(RECIPIENT, failure).assert_violations([]);
    received.advance_seconds(14).add_event(RECIPIENT, failure).assert_violations([UnboundedHandoff]);
    received.add_event(RECIPIENT, failure).complete_call(RECIPIENT).assert_violations([ResultAfterFailedHandoff]);
}

#[test]
fn no_call_may_start_after_a_failed_handoff() {
    let scenario = Scenario::new().with_options(Options { shared_clock: true, ..Options::default() });
    let sent = scenario.give_reference(GIVER, RECIPIENT).receive_gift(RECIPIENT, GIFT).send_call(RECIPIENT);
    let fail_handoff = |scenario: &Scenario| {
        let failure = Event::Settle { gift: GIFT, confirmed: false };
        scenario.add_event(RECIPIENT, failure).end_call(RECIPIENT, 0, Outcome::Unknown)
    };
    fail_handoff(&sent.run_call(RECIPIENT, 0)).assert_violations([]);
    fail_handoff(&sent).run_call(RECIPIENT, 0).assert_violations([RunAfterFailedHandoff]);
    let released = sent.add_event(RECIPIENT, Event::Release { reference: get_reference(RECIPIENT) });
    fail_handoff(&released).run_call(RECIPIENT, 0).assert_violations([]);
}

#[test]
fn certificate_must_work_once_and_only_for_its_recipient() {
    let create_presentation = |accepted| Event::Present { gift: GIFT, accepted };
    let redeemed = Scenario::new().complete_handoff(GIVER, RECIPIENT);
    redeemed.add_event(RECIPIENT, create_presentation(false)).assert_violations([]);
    redeemed.add_event(RECIPIENT, create_presentation(true)).assert_violations([CertificateReused]);

    let given = Scenario::new().give_reference(GIVER, RECIPIENT);
    given.add_event(NEXT_RECIPIENT, create_presentation(true)).assert_violations([WrongRecipient]);
    let confirmation = Event::Settle { gift: GIFT, confirmed: true };
    let mut redeemed_by_other = given.receive_gift(NEXT_RECIPIENT, GIFT).add_event(NEXT_RECIPIENT, confirmation);
    redeemed_by_other.assert_violations([WrongRecipient]);
    redeemed_by_other.histories[NEXT_RECIPIENT].node = NodeName { identity: RECIPIENT as u32, incarnation: 1 };
    redeemed_by_other.assert_violations([]);
}

#[test]
fn object_must_outlive_its_calls_and_references() {
    let (drop_event, release) = (Event::Drop { object: OBJECT }, Event::Release { reference: get_reference(GIVER) });
    Scenario::new().add_event(HOST, drop_event).complete_call(GIVER).assert_violations([RunAfterDrop]);
    for shared_clock in [false, true] {
        let options = Options { fault_free: true, shared_clock, ..Options::default() };
        let working = Scenario::new().with_options(options).complete_call(GIVER);
        working.advance_seconds(1).add_event(GIVER, release).add_event(HOST, drop_event).assert_violations([]);
        let dropped_early = working.add_event(HOST, drop_event).advance_seconds(1).add_event(GIVER, release);
        dropped_early.assert_violations([DropWhileHeld]);
        dropped_early.with_options(Options::default()).assert_violations([]);
    }
}

#[test]
fn lost_revocation_may_explain_a_drop() {
    let options = Options { fault_free: true, shared_clock: true, ..Options::default() };
    let given = Scenario::new().with_options(options).complete_handoff(GIVER, RECIPIENT);
    let dropped = given.add_event(HOST, Event::Drop { object: OBJECT }).advance_seconds(1);
    let mut released = dropped.add_event(RECIPIENT, Event::Release { reference: get_reference(RECIPIENT) });
    assert_eq!(get_kinds(&released.get_report()), [DropWhileHeld].into());
    released.histories[GIVER].truncated = true;
    assert_eq!(released.get_report().verdict, Verdict::Inconclusive);
}

#[test]
fn grant_must_hold_along_a_chain() {
    let create_chain = |methods, lifetime_ms, onward_gifts| {
        let narrowed =
            Scenario::new().add_event(GIVER, Event::Restrict { gift: GIFT, methods, lifetime_ms, onward_gifts });
        narrowed.complete_handoff(GIVER, RECIPIENT).complete_handoff(RECIPIENT, NEXT_RECIPIENT)
    };
    create_chain(0b01, None, true).complete_call(NEXT_RECIPIENT).assert_violations([]);
    create_chain(0b10, None, true).complete_call(NEXT_RECIPIENT).assert_violations([GrantExceeded]);
    create_chain(0b01, None, false).assert_violations([GrantExceeded]);
    let restriction = Event::Restrict { gift: GIFT, methods: 0b01, lifetime_ms: None, onward_gifts: false };
    let confined = Scenario::new().add_event(GIVER, restriction).complete_handoff(GIVER, RECIPIENT);
    confined.complete_handoff(RECIPIENT, HOST).assert_violations([]);

    let expiring = create_chain(0b01, Some(5000), true).complete_call(RECIPIENT);
    expiring.advance_seconds(4).complete_call(NEXT_RECIPIENT).assert_violations([]);
    expiring.advance_seconds(9).complete_call(NEXT_RECIPIENT).assert_violations([GrantExceeded]);

    let unused =
        create_chain(0b01, Some(5000), true).with_options(Options { shared_clock: true, ..Options::default() });
    unused.advance_seconds(4).complete_call(NEXT_RECIPIENT).assert_violations([]);
    unused.advance_seconds(9).complete_call(NEXT_RECIPIENT).assert_violations([GrantExceeded]);

    let refusal_lost = expiring.send_method(RECIPIENT, 1, false).end_call(RECIPIENT, 1, Outcome::Unknown);
    refusal_lost.complete_call(RECIPIENT).assert_violations([]);
}

#[test]
fn no_call_may_start_after_a_revocation() {
    let chain = Scenario::new().complete_handoff(GIVER, RECIPIENT).complete_handoff(RECIPIENT, NEXT_RECIPIENT);
    let revoked = chain.complete_call(NEXT_RECIPIENT).add_event(GIVER, Event::Revoke { gift: GIFT });
    let on_one_clock = revoked.with_options(Options { shared_clock: true, ..Options::default() });
    for scenario in [revoked.complete_call(GIVER), on_one_clock] {
        scenario.assert_violations([]);
        scenario.complete_call(NEXT_RECIPIENT).assert_violations([RunAfterRevoke]);
    }
}

#[test]
fn pipelined_reference_needs_a_result_and_inherits_the_grant() {
    let (gift, reference) = (GiftId(NEXT_RECIPIENT as u64), get_reference(NEXT_RECIPIENT));
    let call = CallId { reference: get_reference(RECIPIENT), position: 0 };
    let pipelined = Scenario::new()
        .add_event(GIVER, Event::Restrict { gift: GIFT, methods: 0b01, lifetime_ms: None, onward_gifts: true })
        .complete_handoff(GIVER, RECIPIENT)
        .complete_call(RECIPIENT)
        .add_event(NEXT_RECIPIENT, Event::Pipeline { gift, reference, call });
    pipelined.send_call(NEXT_RECIPIENT).end_call(NEXT_RECIPIENT, 0, Outcome::NotExecuted).assert_violations([]);
    pipelined.complete_call(NEXT_RECIPIENT).assert_violations([PipelineWithoutResult]);

    let acquisition = Event::Acquire { reference: get_reference(HOST), object: OBJECT };
    let returned = pipelined.add_event(HOST, acquisition).give_reference(HOST, NEXT_RECIPIENT);
    returned.complete_call(NEXT_RECIPIENT).assert_violations([]);
    let outside_grant = returned.send_method(NEXT_RECIPIENT, 1, false).run_call(NEXT_RECIPIENT, 0);
    outside_grant.end_call(NEXT_RECIPIENT, 0, Outcome::Unknown).assert_violations([GrantExceeded]);
}

#[test]
fn broken_recording_rules_are_reported() {
    Scenario::new().end_call(GIVER, 0, RESULT).assert_violations([MalformedHistory]);
    Scenario::new().send_call(RECIPIENT).assert_violations([MalformedHistory]);
    Scenario::new().send_method(GIVER, 64, false).assert_violations([MalformedHistory]);
    Scenario::new().add_event(GIVER, Event::Create { object: OBJECT }).assert_violations([MalformedHistory]);
    let cycle = Scenario::new().receive_gift(RECIPIENT, GIFT).give_reference(RECIPIENT, RECIPIENT);
    assert_eq!(get_kinds(&cycle.get_report()), [MalformedHistory].into());
}

#[test]
fn missing_history_is_inconclusive() {
    let complete = Scenario::new().complete_handoff(GIVER, RECIPIENT).complete_call(RECIPIENT);
    for (node, expected) in [(HOST, (1, 0)), (GIVER, (0, 1)), (RECIPIENT, (1, 0))] {
        let mut scenario = complete.clone();
        scenario.histories.remove(node);
        let Report { verdict, counts, .. } = scenario.get_report();
        assert_eq!(verdict, Verdict::Inconclusive);
        assert_eq!((counts.inconclusive_calls, counts.inconclusive_gifts), expected);
    }
    let declared_missing = complete.with_options(Options { missing_histories: true, ..Options::default() });
    assert_eq!(declared_missing.get_report().verdict, Verdict::Inconclusive);
    assert_eq!(check_histories(&[], &Options::default()).verdict, Verdict::Inconclusive);
}

#[test]
fn gift_order_is_checked_along_a_chain_of_100_000_gifts() {
    let mut scenario = Scenario::new().send_call(GIVER);
    let (history, mut reference) = (&mut scenario.histories[GIVER], get_reference(GIVER));
    for id in (10..100_010).chain([RECIPIENT as u64]) {
        history.push(10, Event::Give { gift: GiftId(id), reference, recipient: history.node });
        reference = ReferenceId(id);
        history.push(10, Event::Receive { gift: GiftId(id), reference });
    }
    assert_eq!(get_kinds(&scenario.run_call(RECIPIENT, 0).get_report()), [GiftOrder, RunWithoutSend].into());
}

/// Earlier releases compacted this scenario: a gift runs behind a call whose outcome was unknown.
#[test]
fn compact_file_of_the_previous_format_is_still_checked() {
    let given = Scenario::new().send_call(GIVER).complete_handoff(GIVER, RECIPIENT).complete_call(RECIPIENT);
    let scenario =
        (0..4).fold(given.end_call(GIVER, 0, Outcome::Unknown), |scenario, node| scenario.add_event(node, Event::Exit));
    for version in [2, 3, 4] {
        let path = format!("{}/tests/checker/format-{version}.compact", env!("CARGO_MANIFEST_DIR"));
        let merge = |options| tercet_check::check_compacted(&[path.clone().into()], &options);
        let report = merge(Options::default()).unwrap();
        assert_eq!((get_kinds(&report), report.counts), ([GiftOrder].into(), scenario.get_report().counts));
        let error = merge(Options { slack: std::time::Duration::ZERO, ..Options::default() }).unwrap_err();
        assert!(error.to_string().contains("slack"), "{error}");
    }
}
