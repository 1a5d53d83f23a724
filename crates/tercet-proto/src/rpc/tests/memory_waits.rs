//! Large arguments at a host whose memory other sessions hold.

use super::*;
use crate::config::{KIB, MIB};
use crate::memory::{Category, MemoryAccount, Resource};

const SECOND: Duration = Duration::from_secs(1);
const MAX_BYTES: usize = 8 * MIB;
const ARGUMENT_BYTES: usize = 512 * KIB;

/// Returns a reference to the host, and the account of its other sessions.
fn create_network() -> (Network, ReferenceId, MemoryAccount) {
    let host_config = Config { max_buffered_bytes: MAX_BYTES, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let reference = network.obtain_reference(CALLER, HOST);
    let other_account = MemoryAccount::new(&network.endpoints[HOST].0.tables.node.quota);
    (network, reference, other_account)
}

fn get_host_usage(network: &Network) -> usize {
    network.endpoints[HOST].0.tables.node.quota.usage(Resource::Bytes)
}

#[test]
fn wait_for_memory_beyond_call_timeout_with_a_longer_timeout_or_a_detached_call() {
    for (timeout, is_detached) in [(Some(600 * SECOND), false), (None, true)] {
        let (mut network, reference, mut other_account) = create_network();
        other_account.set(Category::IncomingCalls, MAX_BYTES);
        let id = network.start_call(reference, OutgoingCall { timeout, ..create_call(vec![0; ARGUMENT_BYTES]) });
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
    let id = network.start_call(reference, create_call(vec![0; ARGUMENT_BYTES]));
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
fn keep_the_arguments_of_a_detached_call_whose_caller_is_suspect() {
    for detaches_at_start in [true, false] {
        let (mut network, reference, mut other_account) = create_network();
        let id = start_transfer(&mut network, reference, detaches_at_start);
        if !detaches_at_start {
            network.endpoints[CALLER].call(id).detach();
            [CALLER, HOST, CALLER].into_iter().for_each(|index| network.poll_endpoint(index));
            assert!(network.requests[HOST].is_empty());
        }
        let is_started = starts_after_silence(&mut network, &mut other_account, MAX_BYTES);
        assert!(is_started, "detaches_at_start={detaches_at_start}");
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
        let id = network.start_call(reference, create_call(vec![0; ARGUMENT_BYTES]));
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
fn honor_extra_credit_until_its_withdrawal_has_reached_the_caller() {
    for silence_ms in (2500..7000).step_by(500) {
        let (mut network, reference, mut other_account) = create_network();
        network.start_call(reference, create_call(vec![0; ARGUMENT_BYTES]));
        network.run_until(|network| !network.requests[HOST].is_empty());
        network.answer_requests(HOST);
        network.isolated = Some(CALLER);
        network.run_for(Duration::from_millis(silence_ms));
        other_account.set(Category::IncomingCalls, MAX_BYTES);
        let id = network.start_call(reference, create_call(vec![0; ARGUMENT_BYTES]));
        network.endpoints[CALLER].call(id).detach();
        network.run_for(Duration::ZERO);
        network.isolated = None;
        network.run_for(10 * SECOND);
        assert_eq!(network.answer_requests(HOST).len(), 1, "silence_ms={silence_ms}");
        network.run_for(10 * SECOND);
        drop(other_account);
        assert_eq!(network.endpoints[HOST].0.tables.node.quota.count_committed_bytes(), 0);
    }
}

fn starts_awaited_call_after_silence(other_bytes: usize) -> bool {
    let (mut network, reference, mut other_account) = create_network();
    start_transfer(&mut network, reference, false);
    starts_after_silence(&mut network, &mut other_account, other_bytes)
}

#[test]
fn complete_the_freed_arguments_of_a_suspect_caller_in_the_reserve() {
    assert!(starts_awaited_call_after_silence(MAX_BYTES / 8 * 7));
}

/// A known issue (`journal/bugs/payload-memory/paused-peer-of-full-node.md`).
#[test]
#[should_panic(expected = "the call was refused")]
fn complete_the_freed_arguments_of_a_suspect_caller_without_a_reserve() {
    assert!(starts_awaited_call_after_silence(MAX_BYTES), "the call was refused");
}

/// A known issue (`journal/bugs/payload-memory/paused-peer-of-full-node.md`).
#[test]
#[should_panic(expected = "the silent caller keeps the memory")]
fn serve_a_healthy_caller_beside_the_detached_call_of_a_silent_one() {
    let (mut network, reference, mut other_account) = create_network();
    let healthy_reference = network.obtain_reference(CALLEE, HOST);
    start_transfer(&mut network, reference, true);
    network.isolated = Some(CALLER);
    other_account.set(Category::IncomingCalls, MAX_BYTES / 8 * 7 - ARGUMENT_BYTES / 2 * 3);
    network.endpoints[CALLEE].reference(healthy_reference).start_call(create_call(vec![0; ARGUMENT_BYTES])).unwrap();
    network.run_for(Config::default().call_timeout);
    assert!(!network.requests[HOST].is_empty(), "the silent caller keeps the memory");
}

/// A known issue (`journal/bugs/payload-memory/paused-peer-of-full-node.md`).
#[test]
#[should_panic(expected = "the host exceeds max_buffered_bytes")]
fn keep_a_payload_within_the_limit_that_uses_withdrawn_credit() {
    let (mut network, reference, mut other_account) = create_network();
    network.start_call(reference, create_call(vec![0; ARGUMENT_BYTES]));
    network.run_until(|network| !network.requests[HOST].is_empty());
    network.answer_requests(HOST);
    network.isolated = Some(CALLER);
    network.run_for(6 * SECOND);
    network.start_call(reference, create_call(vec![0; ARGUMENT_BYTES]));
    starts_after_silence(&mut network, &mut other_account, MAX_BYTES - ARGUMENT_BYTES / 2);
    assert!(get_host_usage(&network) <= MAX_BYTES, "the host exceeds max_buffered_bytes");
}

/// A known issue (`journal/bugs/payload-memory/queued-result-of-dead-host.md`).
#[test]
#[should_panic(expected = "the second call has ended after")]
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
