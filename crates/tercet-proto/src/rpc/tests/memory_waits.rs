//! Large arguments at a host whose memory other sessions hold.

use super::*;
use crate::config::{KIB, MIB};
use crate::memory::{Category, MemoryAccount, Resource};

const SECOND: Duration = Duration::from_secs(1);
const MAX_BYTES: usize = 8 * MIB;
const ARGUMENT_BYTES: usize = 512 * KIB;

/// Returns a reference to the host, and the account of its other sessions.
fn create_network() -> (Network, ReferenceId, MemoryAccount) {
    create_network_without(Features::empty())
}

/// The caller lacks `masked_features`.
fn create_network_without(masked_features: Features) -> (Network, ReferenceId, MemoryAccount) {
    let host_config = Config { max_buffered_bytes: MAX_BYTES, ..Config::default() };
    let mut network =
        Network::with_configs([Config { masked_features, ..Config::default() }, Config::default(), host_config]);
    let reference = network.obtain_reference(CALLER, HOST);
    let other_account = MemoryAccount::new(&network.endpoints[HOST].0.tables.node.quota);
    (network, reference, other_account)
}

fn create_arguments() -> Vec<u8> {
    (0..ARGUMENT_BYTES).map(|offset| (offset % 251) as u8).collect()
}

fn count_preemptions(network: &Network) -> u64 {
    network.endpoints[HOST].statistics().counters.payloads_preempted
}

/// Frees the memory of the other sessions, and checks that the waiting call then starts at once, with all of its bytes.
#[track_caller]
fn expect_start_after_release(network: &mut Network, other_account: MemoryAccount) {
    assert!(network.requests[HOST].is_empty());
    assert_eq!(get_host_usage(network), other_account.total(), "the host holds the arguments without room");
    drop(other_account);
    network.poll_endpoint(HOST);
    assert!(get_host_usage(network) >= ARGUMENT_BYTES, "the release has not woken the session");
    network.run_until(|network| !network.requests[HOST].is_empty());
    assert!(network.requests[HOST][0].message.payload == create_arguments());
    assert_eq!(network.answer_requests(HOST).len(), 1);
}

fn get_host_usage(network: &Network) -> usize {
    network.endpoints[HOST].0.tables.node.quota.usage(Resource::Bytes)
}

#[test]
fn wait_for_memory_beyond_call_timeout_with_a_longer_timeout_or_a_detached_call() {
    for (timeout, is_detached) in [(Some(600 * SECOND), false), (None, true)] {
        let (mut network, reference, mut other_account) = create_network();
        other_account.set(Category::IncomingCalls, MAX_BYTES);
        let id = network.start_call(reference, OutgoingCall { timeout, ..create_call(create_arguments()) });
        is_detached.then(|| network.endpoints[CALLER].call(id).detach());
        network.run_for(90 * SECOND);
        assert!(network.requests[HOST].is_empty());
        drop(other_account);
        network.run_for(SECOND);
        assert_eq!(network.answer_requests(HOST).len(), 1, "is_detached={is_detached}: {:?}", network.find_outcome(id));
    }
}

/// Makes a call, and returns once the host has allocated its arguments, most of which are still unsent.
fn start_transfer(network: &mut Network, reference: ReferenceId, detaches_at_start: bool) -> CallId {
    let id = network.start_call(reference, create_call(create_arguments()));
    detaches_at_start.then(|| network.endpoints[CALLER].call(id).detach());
    for index in [CALLER, HOST].into_iter().cycle().take(20) {
        if get_host_usage(network) < ARGUMENT_BYTES {
            network.poll_endpoint(index);
        }
    }
    assert!(get_host_usage(network) >= ARGUMENT_BYTES && network.requests[HOST].is_empty());
    id
}

/// Cuts the caller off for 6 s, after which the other sessions hold `other_bytes`. Returns whether its call starts.
fn starts_after_silence(network: &mut Network, other_account: &mut MemoryAccount, other_bytes: usize) -> bool {
    network.isolated = Some(CALLER);
    other_account.set(Category::IncomingCalls, MAX_BYTES / 4 * 3);
    network.run_for(6 * SECOND);
    other_account.set(Category::IncomingCalls, other_bytes);
    network.isolated = None;
    network.run_for(10 * SECOND);
    !network.requests[HOST].is_empty()
}

#[test]
fn request_again_the_arguments_of_a_detached_call_whose_caller_was_suspect() {
    for detaches_at_start in [true, false] {
        let (mut network, reference, mut other_account) = create_network();
        let id = start_transfer(&mut network, reference, detaches_at_start);
        if !detaches_at_start {
            network.endpoints[CALLER].call(id).detach();
            [CALLER, HOST, CALLER].into_iter().for_each(|index| network.poll_endpoint(index));
            assert!(network.requests[HOST].is_empty());
        }
        assert!(!starts_after_silence(&mut network, &mut other_account, MAX_BYTES));
        expect_start_after_release(&mut network, other_account);
    }
}

#[test]
fn free_the_unfilled_arguments_of_a_detached_call_whose_callers_port_is_closed() {
    let (mut network, reference, mut other_account) = create_network();
    start_transfer(&mut network, reference, true);
    other_account.set(Category::IncomingCalls, MAX_BYTES / 4 * 3);
    network.rejected = Some(CALLER);
    network.run_for(6 * SECOND);
    drop(other_account);
    assert!(get_host_usage(&network) < ARGUMENT_BYTES / 2, "usage={}", get_host_usage(&network));
}

#[test]
fn grant_no_scarce_memory_to_a_suspect_caller() {
    for is_detached in [false, true] {
        let (mut network, reference, mut other_account) = create_network();
        other_account.set(Category::IncomingCalls, MAX_BYTES);
        let id = network.start_call(reference, create_call(create_arguments()));
        is_detached.then(|| network.endpoints[CALLER].call(id).detach());
        network.run_for(SECOND);
        network.isolated = Some(CALLER);
        network.run_for(6 * SECOND);
        other_account.set(Category::IncomingCalls, MAX_BYTES / 4 * 3);
        network.run_for(SECOND);
        assert!(get_host_usage(&network) < other_account.total() + ARGUMENT_BYTES, "is_detached={is_detached}");
        assert!(!starts_after_silence(&mut network, &mut other_account, MAX_BYTES));
        drop(other_account);
        network.run_for(SECOND);
        assert_eq!(network.answer_requests(HOST).len(), 1, "is_detached={is_detached}: {:?}", network.find_outcome(id));
    }
}

#[test]
fn request_again_a_payload_that_uses_extra_credit_without_room() {
    for silence_ms in (2500..7000).step_by(500) {
        let (mut network, reference, mut other_account) = create_network();
        network.start_call(reference, create_call(create_arguments()));
        network.run_until(|network| !network.requests[HOST].is_empty());
        network.answer_requests(HOST);
        network.isolated = Some(CALLER);
        network.run_for(Duration::from_millis(silence_ms));
        other_account.set(Category::IncomingCalls, MAX_BYTES);
        let id = network.start_call(reference, create_call(create_arguments()));
        network.endpoints[CALLER].call(id).detach();
        network.run_for(Duration::ZERO);
        network.isolated = None;
        network.run_for(10 * SECOND);
        assert_eq!(count_preemptions(&network), 1, "silence_ms={silence_ms}");
        expect_start_after_release(&mut network, other_account);
        network.run_for(10 * SECOND);
        assert_eq!(network.endpoints[HOST].0.tables.node.quota.count_committed_bytes(), 0);
    }
}

#[test]
fn complete_the_freed_arguments_of_a_suspect_caller_without_a_reserve() {
    for other_bytes in [MAX_BYTES / 8 * 7, MAX_BYTES] {
        let (mut network, reference, mut other_account) = create_network();
        let id = start_transfer(&mut network, reference, false);
        starts_after_silence(&mut network, &mut other_account, other_bytes);
        assert!(network.find_outcome(id).is_none(), "the call was refused");
        expect_start_after_release(&mut network, other_account);
    }
}

#[test]
fn keep_the_arguments_of_a_silent_caller_that_nobody_needs() {
    let (mut network, reference, _) = create_network();
    start_transfer(&mut network, reference, false);
    network.isolated = Some(CALLER);
    network.run_for(10 * SECOND);
    network.isolated = None;
    network.run_until(|network| !network.requests[HOST].is_empty());
    assert_eq!(count_preemptions(&network), 0);
}

#[test]
fn reserve_the_whole_payload_of_a_caller_without_preemption_and_grant_it_no_extra_credit() {
    let (mut network, reference, mut other_account) = create_network_without(Features::PREEMPTION);
    start_transfer(&mut network, reference, false);
    assert!(starts_after_silence(&mut network, &mut other_account, MAX_BYTES));
    network.answer_requests(HOST);
    network.start_call(reference, create_call(create_arguments()));
    network.run_for(SECOND);
    expect_start_after_release(&mut network, other_account);
    // It follows within the lifetime of extra credit.
    let mut other_account = MemoryAccount::new(&network.endpoints[HOST].0.tables.node.quota);
    other_account.set(Category::IncomingCalls, MAX_BYTES);
    network.start_call(reference, create_call(create_arguments()));
    network.run_for(SECOND);
    expect_start_after_release(&mut network, other_account);
    assert_eq!(count_preemptions(&network), 0);
}

#[test]
fn end_a_preempted_call_at_both_ends_if_it_times_out() {
    let (mut network, reference, mut other_account) = create_network();
    let id = start_transfer(&mut network, reference, false);
    starts_after_silence(&mut network, &mut other_account, MAX_BYTES);
    network.run_for(30 * SECOND);
    let outcome = format!("{:?}", network.find_outcome(id));
    assert!(outcome.contains("NotExecuted") && outcome.contains("BufferedBytes"), "outcome={outcome}");
    assert_eq!(count_preemptions(&network), 1);
    // The channels of later messages have the same numbers at both ends.
    network.start_call(reference, create_call(create_arguments()));
    network.run_for(SECOND);
    expect_start_after_release(&mut network, other_account);
    network.run_for(10 * SECOND);
    assert_eq!([CALLER, HOST].map(|index| network.endpoints[index].statistics().buffered_bytes), [0, 0]);
}

#[test]
fn serve_a_healthy_caller_beside_the_detached_call_of_a_silent_one() {
    serve_a_healthy_caller_beside_a_silent_one(Features::empty());
}

#[test]
fn receive_large_arguments_before_the_calls_behind_them_take_the_memory() {
    for (length, later_count) in [(5 * MIB, 50), (5 * MIB, 80), (4 * MIB, 60)] {
        let (mut network, reference, mut other_account) = create_network();
        other_account.set(Category::SendStreams, 7 * MIB - length + 4 * KIB);
        other_account.set(Category::IncomingCalls, 256 * KIB);
        network.start_call(reference, create_call(vec![0; length]));
        let ids =
            Vec::from_iter((0..later_count).map(|_| network.start_call(reference, create_call(vec![0; 30 * KIB]))));
        network.run_for(SECOND);
        assert!(network.requests[HOST].is_empty());
        let accepted_count = ids.iter().filter(|&&id| network.find_outcome(id).is_none()).count();
        assert!(accepted_count >= 30, "accepted_count={accepted_count}");
        drop(other_account);
        network.run_for(10 * SECOND);
        assert!(get_host_usage(&network) <= MAX_BYTES);
        assert_eq!(network.answer_requests(HOST).len(), 1 + accepted_count, "the later calls hold the memory");
    }
}

/// K156.
#[test]
#[should_panic(expected = "the later calls hold the memory")]
fn receive_arguments_that_exceed_the_limit_beside_the_calls_behind_them() {
    let host_config = Config { max_buffered_bytes: 4 * MIB, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let reference = network.obtain_reference(CALLER, HOST);
    let mut other_account = MemoryAccount::new(&network.endpoints[HOST].0.tables.node.quota);
    other_account.set(Category::IncomingCalls, MIB);
    network.start_call(reference, create_call(vec![0; 3328 * KIB]));
    (0..35).for_each(|_| _ = network.start_call(reference, create_call(vec![0; 30 * KIB])));
    network.run_for(SECOND);
    drop(other_account);
    network.run_for(10 * SECOND);
    assert!(!network.requests[HOST].is_empty(), "the later calls hold the memory");
}

#[test]
fn ignore_a_preempt_of_no_payload_and_close_the_session_of_a_needless_reopen() {
    let (mut network, reference, mut other_account) = create_network();
    network.start_call(reference, OutgoingCall::default());
    let session = network.answer_requests(HOST)[0].id.session;
    for channel in [0, 1, 2, u64::MAX].map(ChannelId) {
        network.send_frame(HOST, session, &StreamFrame::Preempt(channel));
    }
    network.run_for(SECOND);
    network.start_call(reference, create_call(create_arguments()));
    network.run_until(|network| !network.requests[HOST].is_empty());
    assert!(network.answer_requests(HOST)[0].message.payload == create_arguments());
    // The caller answers with a `Reopen` of a payload that the host has not preempted.
    other_account.set(Category::IncomingCalls, MAX_BYTES);
    network.run_for(10 * SECOND);
    let id = network.start_call(reference, create_call(create_arguments()));
    network.run_for(SECOND);
    network.send_frame(HOST, session, &StreamFrame::Preempt(ChannelId(2)));
    network.run_for(SECOND);
    assert!(format!("{:?}", network.find_outcome(id)).contains("ProtocolViolation"));
    drop(other_account);
    assert_eq!([CALLER, HOST].map(|index| network.endpoints[index].statistics().buffered_bytes), [0, 0]);
}

#[test]
fn start_calls_while_the_large_arguments_of_two_nodes_wait_for_each_other() {
    let mut network = Network::new(&Config { max_buffered_bytes: MAX_BYTES, ..Config::default() });
    let host_reference = network.obtain_reference(CALLER, HOST);
    let (_, callback) = network.endpoints[CALLER].create_object(Default::default());
    network.start_call(host_reference, create_gift_call(callback.into()));
    let caller_reference = network.answer_requests(HOST)[0].message.references[0];
    network.run_for(SECOND);
    for (holder, reference) in [(CALLER, host_reference), (HOST, caller_reference)] {
        for length in [30 * KIB; 8].into_iter().chain([4 * MIB]) {
            network.endpoints[holder].reference(reference).start_call(create_call(vec![0; length])).unwrap();
        }
    }
    let mut counts = [0; 2];
    for _ in 0..10 {
        counts = [counts[0] + network.answer_requests(CALLER).len(), counts[1] + network.answer_requests(HOST).len()];
    }
    assert_eq!(counts, [9; 2]);
}

/// K155.
#[test]
#[should_panic(expected = "the silent caller keeps the memory")]
fn serve_a_healthy_caller_beside_the_detached_call_of_a_silent_one_without_preemption() {
    serve_a_healthy_caller_beside_a_silent_one(Features::PREEMPTION);
}

/// Cuts off a caller without preemption during its transfer, while a healthy caller waits for that memory.
fn silence_caller_beside_waiter(is_detached: bool) -> (Network, CallId, MemoryAccount) {
    let (mut network, reference, mut other_account) = create_network_without(Features::PREEMPTION);
    let healthy_reference = network.obtain_reference(CALLEE, HOST);
    let id = start_transfer(&mut network, reference, is_detached);
    network.isolated = Some(CALLER);
    other_account.set(Category::IncomingCalls, MAX_BYTES / 8 * 7 - ARGUMENT_BYTES / 2 * 3);
    network.endpoints[CALLEE].reference(healthy_reference).start_call(create_call(create_arguments())).unwrap();
    network.run_for(6 * SECOND);
    (network, id, other_account)
}

#[test]
fn free_the_unfilled_memory_of_a_silent_caller_without_preemption_and_complete_its_call() {
    let (mut network, _, _other_account) = silence_caller_beside_waiter(false);
    assert_eq!(network.requests[HOST].len(), 1, "the silent caller keeps the memory");
    network.isolated = None;
    network.run_until(|network| network.requests[HOST].len() == 2);
    assert!(network.requests[HOST][1].message.payload == create_arguments());
    assert!(get_host_usage(&network) <= MAX_BYTES);
}

#[test]
fn refuse_only_the_awaited_call_of_a_caller_without_preemption_that_returns_to_a_full_node() {
    for is_detached in [false, true] {
        let (mut network, id, mut other_account) = silence_caller_beside_waiter(is_detached);
        other_account.set(Category::IncomingCalls, MAX_BYTES);
        network.isolated = None;
        network.run_for(10 * SECOND);
        let outcome = format!("{:?}", network.find_outcome(id));
        assert!(is_detached || (outcome.contains("NotExecuted") && outcome.contains("BufferedBytes")), "{outcome}");
        let caller_id = network.endpoints[CALLER].0.tables.node.id;
        assert_eq!(network.requests[HOST].iter().any(|request| request.caller == caller_id), is_detached);
    }
}

#[test]
fn free_the_unfilled_memory_of_a_detached_call_without_preemption_once_its_callers_port_is_closed() {
    let (mut network, _, _other_account) = silence_caller_beside_waiter(true);
    network.rejected = Some(CALLER);
    network.run_for(15 * SECOND);
    assert_eq!(network.requests[HOST].len(), 1, "the dead caller keeps the memory");
}

#[test]
fn refuse_uncredited_arguments_without_preemption_only_beyond_the_limit() {
    for (other_bytes, expected_count) in [(MAX_BYTES / 8 * 7, 6), (MAX_BYTES, 1)] {
        let (mut network, reference, mut other_account) = create_network_without(Features::PREEMPTION);
        other_account.set(Category::IncomingCalls, other_bytes);
        for _ in 0..10 {
            // Its charge is a multiple of 4 KiB, so the admission of the call itself checks nothing.
            network.start_call(reference, create_call(vec![0; 200 * KIB - 512]));
            network.run_for(SECOND);
        }
        assert_eq!((get_host_usage(&network) - other_bytes) / (200 * KIB), expected_count);
    }
}

fn serve_a_healthy_caller_beside_a_silent_one(masked_features: Features) {
    let (mut network, reference, mut other_account) = create_network_without(masked_features);
    let healthy_reference = network.obtain_reference(CALLEE, HOST);
    start_transfer(&mut network, reference, true);
    network.isolated = Some(CALLER);
    other_account.set(Category::IncomingCalls, MAX_BYTES / 8 * 7 - ARGUMENT_BYTES / 2 * 3);
    network.endpoints[CALLEE].reference(healthy_reference).start_call(create_call(create_arguments())).unwrap();
    network.run_for(Config::default().call_timeout);
    assert!(!network.requests[HOST].is_empty(), "the silent caller keeps the memory");
}

#[test]
fn keep_a_payload_within_the_limit_that_uses_withdrawn_credit() {
    let (mut network, reference, mut other_account) = create_network();
    network.start_call(reference, create_call(create_arguments()));
    network.run_until(|network| !network.requests[HOST].is_empty());
    network.answer_requests(HOST);
    network.isolated = Some(CALLER);
    network.run_for(6 * SECOND);
    network.start_call(reference, create_call(create_arguments()));
    starts_after_silence(&mut network, &mut other_account, MAX_BYTES - ARGUMENT_BYTES / 2);
    assert!(get_host_usage(&network) <= MAX_BYTES, "the host exceeds max_buffered_bytes");
}

#[test]
fn time_out_a_result_that_waits_behind_another_from_a_dead_host() {
    let caller_config = Config { max_buffered_bytes_per_peer: 128 * KIB, ..Config::default() };
    let mut network = Network::with_configs([caller_config, Config::default(), Config::default()]);
    let references = [(); 2].map(|()| network.obtain_reference(CALLER, HOST));
    let ids = references.map(|reference| network.start_call(reference, OutgoingCall::default()));
    network.run_for(SECOND);
    for request in std::mem::take(&mut network.requests[HOST]) {
        network.endpoints[HOST].request(request.id).finish(Ok(create_call(vec![0; 300 * KIB]).message));
    }
    // The caller learns of both results, and gets none of their bytes.
    network.poll_endpoint(HOST);
    network.isolated = Some(HOST);
    network.run_for(45 * SECOND);
    assert!(network.find_outcome(ids[0]).is_some());
    assert!(network.find_outcome(ids[1]).is_some(), "the second call has ended after its timeout plus 15 s");
}
