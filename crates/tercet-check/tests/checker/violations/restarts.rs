//! Violations across the restarts of a host of persistent objects.

use super::*;

const LOAD: Event = Event::Load { object: OBJECT };

impl Scenario {
    fn new_persistent(shared_clock: bool) -> Self {
        let mut scenario = Self::new().with_options(Options { shared_clock, ..Options::default() });
        scenario.histories[HOST].records[0].event = LOAD;
        scenario
    }

    /// Moves the host's history to the end, and starts a new one.
    fn restart_host(&self) -> Self {
        let mut scenario = self.add_event(HOST, Event::Exit);
        let node = scenario.histories[HOST].node;
        let successor = History::new(NodeName { incarnation: node.incarnation + 1, ..node });
        let predecessor = std::mem::replace(&mut scenario.histories[HOST], successor);
        scenario.histories.push(predecessor);
        scenario
    }

    fn reload_object(&self) -> Self {
        self.restart_host().add_event(HOST, LOAD)
    }
}

fn list_scenarios() -> [Scenario; 2] {
    [false, true].map(Scenario::new_persistent)
}

#[test]
fn call_runs_at_most_once_and_with_an_honest_outcome() {
    for start in list_scenarios() {
        let sent = start.complete_call(GIVER).send_call(GIVER);
        let executed = sent.run_call(GIVER, 1).reload_object();
        executed.end_call(GIVER, 1, Outcome::Unknown).complete_call(GIVER).assert_violations([]);
        executed.run_call(GIVER, 1).end_call(GIVER, 1, RESULT).assert_violations([DuplicateRun]);
        executed.end_call(GIVER, 1, Outcome::NotExecuted).complete_call(GIVER).assert_violations([NotExecutedRan]);
        sent.reload_object().end_call(GIVER, 1, RESULT).assert_violations([ResultWithoutRun]);
        let restarted = sent.restart_host().reload_object().run_call(GIVER, 1);
        restarted.end_call(GIVER, 1, RESULT).assert_violations([]);
        restarted.end_call(GIVER, 1, Outcome::Result(99)).assert_violations([WrongReply]);
    }
}

#[test]
fn only_a_restart_explains_a_skip_and_never_that_of_a_detached_call() {
    let call = CallId { reference: get_reference(GIVER), position: 1 };
    for start in list_scenarios() {
        let sent = start.complete_call(GIVER).send_call(GIVER);
        let skip_call = |scenario: &Scenario| scenario.end_call(GIVER, 1, Outcome::Unknown).complete_call(GIVER);
        skip_call(&sent.reload_object()).assert_violations([]);
        skip_call(&sent).reload_object().assert_violations([ReferenceOrder]);
        skip_call(&start.reload_object().complete_call(GIVER).send_call(GIVER)).assert_violations([ReferenceOrder]);
        let detached = sent.add_event(GIVER, Event::Detach { call });
        detached.reload_object().complete_call(GIVER).assert_violations([ReferenceOrder]);
        detached.run_call(GIVER, 1).reload_object().complete_call(GIVER).assert_violations([]);
        let overtaken = sent.complete_call(GIVER).reload_object().run_call(GIVER, 1);
        overtaken.end_call(GIVER, 1, RESULT).assert_violations([ReferenceOrder]);
    }
}

#[test]
fn gift_order_spans_restarts() {
    for start in list_scenarios() {
        let sent = start.complete_call(GIVER).send_call(GIVER);
        let given = sent.complete_handoff(GIVER, RECIPIENT).complete_handoff(RECIPIENT, NEXT_RECIPIENT);
        for holder in [RECIPIENT, NEXT_RECIPIENT] {
            let ordered = given.run_call(GIVER, 1).reload_object().complete_call(holder);
            ordered.end_call(GIVER, 1, Outcome::Unknown).assert_violations([]);
            let overtaken = given.complete_call(holder).reload_object().run_call(GIVER, 1);
            overtaken.end_call(GIVER, 1, RESULT).assert_violations([GiftOrder]);
            let lost = given.reload_object().complete_call(holder);
            lost.end_call(GIVER, 1, Outcome::Unknown).assert_violations([GiftOrder]);
        }
        let read_error = sent.reload_object().end_call(GIVER, 1, Outcome::Unknown);
        read_error.complete_handoff(GIVER, RECIPIENT).complete_call(RECIPIENT).assert_violations([]);
    }
}

#[test]
fn revocation_and_single_use_span_restarts() {
    for start in list_scenarios() {
        let working = start.complete_handoff(GIVER, RECIPIENT).complete_call(RECIPIENT);
        let revoke = |scenario: &Scenario| scenario.add_event(GIVER, Event::Revoke { gift: GIFT }).complete_call(GIVER);
        revoke(&working.reload_object().complete_call(RECIPIENT)).assert_violations([]);
        revoke(&working).reload_object().complete_call(RECIPIENT).assert_violations([RunAfterRevoke]);
        let presented = working.reload_object().add_event(RECIPIENT, Event::Present { gift: GIFT, accepted: true });
        presented.assert_violations([CertificateReused]);
    }
}

#[test]
fn restart_does_not_renew_a_grant() {
    let restriction = Event::Restrict { gift: GIFT, methods: 1, lifetime_ms: Some(10_000), onward_gifts: true };
    let restricted = Scenario::new_persistent(true).add_event(GIVER, restriction).complete_handoff(GIVER, RECIPIENT);
    let restarted = restricted.complete_call(RECIPIENT).advance_seconds(9).reload_object();
    restarted.complete_call(RECIPIENT).assert_violations([]);
    restarted.advance_seconds(9).complete_call(RECIPIENT).assert_violations([GrantExceeded]);
}

#[test]
fn object_has_one_instance_on_one_key() {
    let start = Scenario::new_persistent(true).complete_call(GIVER);
    let dropped = start.add_event(HOST, Event::Drop { object: OBJECT });
    dropped.add_event(HOST, LOAD).complete_call(GIVER).assert_violations([]);
    dropped.complete_call(GIVER).assert_violations([RunAfterDrop]);
    start.add_event(HOST, LOAD).assert_violations([ConcurrentInstances]);
    start.add_event(RECIPIENT, LOAD).assert_violations([WrongObject]);
    start.restart_host().complete_call(GIVER).assert_violations([WrongObject, ResultWithoutRun]);
    Scenario::new().reload_object().assert_violations([MalformedHistory]);

    let mut overlapping = start.send_call(GIVER).reload_object().end_call(GIVER, 1, Outcome::Unknown);
    let records = &mut overlapping.histories[4].records;
    let run =
        tercet_check::Record { time_us: overlapping.time_us, event: create_run(GIVER, 1, OBJECT, REQUEST_DIGEST) };
    records.insert(records.len() - 1, run);
    overlapping.assert_violations([ConcurrentInstances]);
}

#[test]
fn runs_that_a_power_loss_erased_cause_no_violation() {
    let call = CallId { reference: get_reference(GIVER), position: 1 };
    for start in list_scenarios() {
        let detached =
            start.reload_object().complete_call(GIVER).send_call(GIVER).add_event(GIVER, Event::Detach { call });
        let given = detached.run_call(GIVER, 1).complete_handoff(GIVER, RECIPIENT).reload_object();
        let mut scenario = given.complete_call(GIVER).complete_call(RECIPIENT);
        scenario.histories[5].records.clear();
        assert_eq!(get_kinds(&scenario.get_report()), [ResultWithoutRun, ReferenceOrder, GiftOrder].into());
        scenario.histories[5].truncated = true;
        let report = scenario.get_report();
        assert_eq!(report.verdict, Verdict::Inconclusive, "{report}");
    }
}

#[test]
fn loads_survive_an_export() {
    let scenario = Scenario::new_persistent(false).reload_object();
    let mut lines = Vec::new();
    tercet_check::export_history(&scenario.histories[HOST], &mut lines).unwrap();
    assert_eq!(tercet_check::import_histories(&lines[..]).unwrap(), scenario.histories[..=HOST]);
}

#[test]
fn absent_start_may_have_run_a_call() {
    for start in list_scenarios() {
        let mut scenario = start.complete_call(GIVER).reload_object().complete_call(GIVER).reload_object();
        scenario.histories.pop();
        let scenario = scenario.complete_call(GIVER);
        scenario.assert_violations([ResultWithoutRun]);
        let incomplete = scenario.with_options(Options { missing_histories: true, ..scenario.options.clone() });
        assert_eq!(incomplete.get_report().verdict, Verdict::Inconclusive);
        let skipped = incomplete.send_call(GIVER).end_call(GIVER, 3, Outcome::Unknown).complete_call(GIVER);
        assert_eq!(get_kinds(&skipped.get_report()), [ReferenceOrder].into());
    }
}
