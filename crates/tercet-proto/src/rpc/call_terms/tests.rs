//! Enumerates every state of a call at both ends, with the call sent at any point between its events.

use std::collections::HashSet;

use super::*;
use crate::rpc::ids::Position;

const TIMEOUT: Duration = Duration::from_secs(30);
const EVENTS: [CallEvent; 8] = [
    CallEvent::Poll { tells_host: false },
    CallEvent::Poll { tells_host: true },
    CallEvent::Detach,
    CallEvent::KeepResult,
    CallEvent::SetTimeout(Duration::from_secs(1)),
    CallEvent::Cancel,
    CallEvent::Expire,
    CallEvent::ReleaseDependents(DependencyRelease { last_fence: Position(3) }),
];

/// Returns the host's copy of a call that is sent now.
fn send_call(holder: &CallTerms) -> CallTerms {
    let (flags, update) = holder.encode_flags();
    let mut host = CallTerms::decode_flags(flags, holder.timeout(), holder.has_streams());
    update.into_iter().for_each(|update| host.apply_update(update));
    host
}

/// Lists everything on which the two ends must agree.
fn describe_shared_terms(terms: &CallTerms) -> impl PartialEq + std::fmt::Debug + use<> {
    let order = (terms.is_detached(), terms.allows_skip(), terms.get_dependency_release(), terms.needs_result());
    (order, terms.timeout(), terms.suspends_timeouts(), terms.starts_timeout_with_handler(), terms.is_cancelled())
}

fn check_state(holder: &CallTerms, host: &CallTerms) {
    assert_eq!(describe_shared_terms(holder), describe_shared_terms(host));
    assert!(!(holder.is_ignored() && host.allows_skip()), "the host skips a call whose error nobody reads");
    assert!(holder.is_ignored() || host.needs_result(), "the host discards a result that the program reads");
    assert!(holder.is_expired() || !host.is_expired(), "the host drops a call before its deadline");
    assert!(!holder.keeps_streams() || host.suspends_timeouts(), "the streams of a queued call time out");
}

fn check_transition(before: &CallTerms, event: CallEvent, after: &CallTerms) {
    let is_released = |terms: &CallTerms| terms.get_dependency_release() != DependencyRelease::NONE;
    assert!(before.cancellation <= after.cancellation);
    assert!(
        !is_released(before) || before.caller_state == after.caller_state,
        "a gift may already rely on a dependency release"
    );
    match event {
        CallEvent::Poll { .. } => assert!(!after.is_ignored() && before.is_detached() == after.is_detached()),
        CallEvent::Detach => assert!(after.is_ignored() || is_released(before)),
        CallEvent::KeepResult => assert!(after.needs_result() && before.is_ignored() == after.is_ignored()),
        CallEvent::SetTimeout(timeout) => assert!(after.timeout() == timeout && !after.suspends_timeouts()),
        CallEvent::Cancel => assert!(after.is_cancelled() && before.caller_state == after.caller_state),
        CallEvent::Expire if before.starts_timeout_with_handler() => assert_eq!(before, after),
        CallEvent::Expire => assert!(after.is_expired() && (after.is_ignored() || !after.counts_progress())),
        CallEvent::ReleaseDependents(_) => assert_eq!(is_released(after), !before.is_ignored()),
    }
}

#[test]
fn keep_both_ends_consistent_in_every_state_and_for_every_event() {
    let mut states = Vec::new();
    for transfer in [Transfer::None, Transfer::Payload, Transfer::Streams] {
        states.extend([None, Some(TIMEOUT)].map(|timeout| (CallTerms::new(timeout, TIMEOUT, transfer), None)));
    }
    let mut visited = HashSet::new();
    while let Some(state @ (holder, host)) = states.pop() {
        if !visited.insert(state) {
            continue;
        }
        // A call that a callee has returned is sent again.
        states.push((holder, Some(send_call(&holder))));
        host.iter().for_each(|host| check_state(&holder, host));
        for event in EVENTS {
            let (mut next_holder, mut next_host) = state;
            if let (Some(update), Some(host)) = (next_holder.apply_event(event), &mut next_host) {
                host.apply_update(update);
            }
            check_transition(&holder, event, &next_holder);
            states.push((next_holder, next_host));
        }
    }
    // 7 states of the caller, 3 of the cancellation, 3 timeouts and 3 transfers.
    assert_eq!(visited.iter().map(|(holder, _)| holder).collect::<HashSet<_>>().len(), 7 * 3 * 3 * 3);
}
