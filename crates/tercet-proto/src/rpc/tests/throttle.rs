//! The limits on a session's handlers and replies, and the gifts that wait behind them.

use super::*;
use crate::config::{KIB, MIB};

const SECOND: Duration = Duration::from_secs(1);

fn create_network(host_config: Config) -> Network {
    Network::with_configs([Config::default(), Config::default(), host_config])
}

impl Network {
    /// Starts the requests of `HOST` as concurrent ones, and returns them.
    fn start_concurrent_handlers(&mut self, duration: Duration) -> Vec<Request> {
        let (end, mut requests) = (self.now + duration, Vec::new());
        while self.now < end {
            self.run_for(SECOND / 100);
            for request in std::mem::take(&mut self.requests[HOST]) {
                self.endpoints[HOST].request(request.id).unblock_queue();
                requests.push(request);
            }
        }
        requests
    }

    fn start_calls(&mut self, reference: ReferenceId, count: usize, payload: u8) {
        (0..count).for_each(|_| _ = self.start_call(reference, create_call(vec![payload])));
    }
}

/// Returns how many of 100 calls start, with a limit of 10 handlers, if a gift to `recipient` waits for them.
fn count_handlers_before_gift(recipient: usize) -> usize {
    let mut network = create_network(Config { max_concurrent_calls_per_peer: 10, ..Config::default() });
    let (reference, recipient_id) =
        (network.obtain_reference(CALLER, HOST), network.endpoints[recipient].0.tables.node.id);
    network.start_calls(reference, 100, 0);
    let Poll::Ready(certificate) = network.endpoints[CALLER].issue_certificate(&reference.into(), recipient_id) else {
        panic!("`reference` is not confirmed");
    };
    network.endpoints[recipient].redeem(certificate.unwrap());
    network.start_concurrent_handlers(10 * SECOND).len()
}

#[test]
fn limit_the_handlers_that_a_gift_can_start() {
    assert_eq!([CALLER, CALLEE].map(count_handlers_before_gift), [10, 20]);
}

#[test]
#[should_panic(expected = "the gift has raised max_concurrent_calls_per_peer")]
fn keep_the_limit_on_handlers_while_another_sessions_gift_waits() {
    assert!(count_handlers_before_gift(CALLEE) <= 10, "the gift has raised max_concurrent_calls_per_peer");
}

#[test]
fn open_a_gift_while_its_givers_other_handlers_finish_slowly() {
    let mut network = create_network(Config { max_concurrent_calls_per_peer: 10, ..Config::default() });
    let [queue, reference] = [(); 2].map(|()| network.obtain_reference(CALLER, HOST));
    network.start_calls(queue, 100, 0);
    let mut polls = network.start_concurrent_handlers(SECOND / 2);
    network.start_calls(reference, 10, 1);
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![2])).unwrap();
    let mut payloads = Vec::new();
    for step in 0..230 {
        if step % 100 == 0 {
            network.endpoints[HOST].request(polls.pop().unwrap().id).finish(Ok(OutgoingMessage::default()));
        }
        for request in network.start_concurrent_handlers(SECOND / 100) {
            if request.message.payload != [0] {
                network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
                payloads.push(request.message.payload[0]);
            }
        }
    }
    assert_eq!(payloads, [&[1; 10][..], &[2]].concat());
}

#[test]
fn give_a_free_handler_to_the_calls_before_a_gift_first() {
    let mut network = create_network(Config { max_concurrent_calls_per_peer: 10, ..Config::default() });
    let [queue, reference] = [(); 2].map(|()| network.obtain_reference(CALLER, HOST));
    network.start_calls(queue, 100, 0);
    let mut running = network.start_concurrent_handlers(SECOND / 2);
    network.start_calls(reference, 10, 1);
    let certificate = network.issue_certificate(reference);
    network.endpoints[CALLEE].redeem(certificate);
    network.run_for(SECOND / 10);
    for _ in 0..10 {
        network.endpoints[HOST].request(running.pop().unwrap().id).finish(Ok(OutgoingMessage::default()));
        running = network.start_concurrent_handlers(SECOND / 100);
        assert_eq!(Vec::from_iter(running.iter().map(|request| request.message.payload[0])), [1]);
    }
}

#[test]
fn discard_the_results_of_a_caller_that_receives_nothing_only_if_memory_is_short() {
    for (max_buffered_bytes, keeps_results) in [(MIB, false), (1024 * MIB, true)] {
        let config = Config { max_buffered_bytes_per_peer: MIB / 4, max_buffered_bytes, ..Config::default() };
        let mut network = create_network(config);
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_calls(reference, 20, 0);
        let requests = network.start_concurrent_handlers(2 * SECOND);
        assert_eq!(requests.len(), 20);
        network.unreachable = Some(CALLER);
        // Half of the results precede the moment at which the host can tell.
        for requests in requests.chunks(10) {
            for request in requests {
                let result = OutgoingMessage { payload: vec![0; 200 * KIB], ..OutgoingMessage::default() };
                network.endpoints[HOST].request(request.id).finish(Ok(result));
            }
            network.run_for(7 * SECOND);
            let statistics = network.endpoints[HOST].statistics();
            assert_eq!(statistics.counters.peers_suspected, 0);
            assert!(statistics.buffered_bytes < max_buffered_bytes, "buffered_bytes = {}", statistics.buffered_bytes);
        }
        network.unreachable = None;
        network.run_for(10 * SECOND);
        let successes = network.events[CALLER].iter().filter_map(|event| match event {
            Event::CallEnded { result, .. } => Some(result.is_ok()),
            _ => None,
        });
        let successes = Vec::from_iter(successes);
        assert_eq!((successes.len(), !successes.contains(&false)), (20, keeps_results));
    }
}

/// A known bug (`journal/bugs/payload-memory/one-way-callers-memory.md`).
#[test]
#[should_panic(expected = "the results exceed max_buffered_bytes")]
fn keep_the_first_results_of_all_sessions_within_the_limit() {
    let mut network = create_network(Config { max_buffered_bytes: MIB, ..Config::default() });
    for caller in [CALLER, CALLEE] {
        let reference = network.obtain_reference(caller, HOST);
        network.endpoints[caller].reference(reference).start_call(create_call(vec![0])).unwrap();
    }
    let requests = network.start_concurrent_handlers(SECOND);
    assert_eq!(requests.len(), 2);
    network.isolated = Some(HOST);
    for request in requests {
        let result = OutgoingMessage { payload: vec![0; 700 * KIB], ..OutgoingMessage::default() };
        network.endpoints[HOST].request(request.id).finish(Ok(result));
    }
    network.run_for(SECOND);
    assert!(network.endpoints[HOST].statistics().buffered_bytes <= MIB, "the results exceed max_buffered_bytes");
}

#[test]
fn limit_the_results_with_attachments_of_a_suspect_caller() {
    for (payload_bytes, reference_count, stream_count) in [(30 * KIB, 1, 0), (30 * KIB, 0, 1), (0, 200, 0)] {
        let mut network = create_network(Config { max_buffered_bytes_per_peer: MIB / 4, ..Config::default() });
        let reference = network.obtain_reference(CALLER, HOST);
        // A certificate makes a descriptor large, and a local object shows whether it is released.
        let foreign_object = network.obtain_reference(HOST, CALLEE);
        network.start_calls(reference, 100, 0);
        let requests = network.start_concurrent_handlers(2 * SECOND);
        assert_eq!(requests.len(), 100);
        network.isolated = Some(CALLER);
        network.endpoints[HOST].request(requests[0].id).finish(Ok(OutgoingMessage::default()));
        network.run_for(4 * SECOND);
        for request in &requests[1..] {
            let host = &mut network.endpoints[HOST];
            let (_, object) = host.create_object(Default::default());
            let gifts = std::iter::once(object).chain(std::iter::repeat(foreign_object)).take(reference_count);
            let result = OutgoingMessage {
                lent_gifts: Vec::new(),
                payload: vec![0; payload_bytes],
                references: gifts.map(Gift::from).collect(),
                streams: (0..stream_count).map(|_| host.create_stream(None)).collect(),
            };
            host.request(request.id).finish(Ok(result));
            host.reference(object).release();
        }
        network.run_for(SECOND);
        let statistics = network.endpoints[HOST].statistics();
        assert!(statistics.buffered_bytes < MIB / 2, "buffered_bytes = {}", statistics.buffered_bytes);
        assert!(statistics.object_count < 20, "object_count = {}", statistics.object_count);
        network.isolated = None;
        network.run_for(5 * SECOND);
        let is_end = |event: &&Event| matches!(event, Event::CallEnded { .. });
        assert_eq!(network.events[CALLER].iter().filter(is_end).count(), 100);
    }
}

/// Returns how many of 20 calls on one reference get their results, if the caller is cut off for 5 s after it has sent them.
fn count_results_after_partition(max_buffered_bytes: usize, result_bytes: usize) -> usize {
    let config = Config { max_buffered_bytes_per_peer: MIB / 4, max_buffered_bytes, ..Config::default() };
    let mut network = create_network(config);
    let reference = network.obtain_reference(CALLER, HOST);
    let calls = Vec::from_iter((0..20).map(|_| network.start_call(reference, create_call(vec![0]))));
    network.run_for(SECOND / 10);
    for isolated in [Some(CALLER), None] {
        network.isolated = isolated;
        for _ in 0..500 {
            for request in std::mem::take(&mut network.requests[HOST]) {
                let result = OutgoingMessage { payload: vec![0; result_bytes], ..OutgoingMessage::default() };
                network.endpoints[HOST].request(request.id).finish(Ok(result));
            }
            network.run_for(SECOND / 100);
        }
        let statistics = network.endpoints[HOST].statistics();
        assert_eq!(statistics.counters.peers_suspected, 1);
        assert!(statistics.buffered_bytes < MIB / 2, "buffered_bytes = {}", statistics.buffered_bytes);
    }
    calls.iter().filter(|&&call| network.find_outcome(call) == Some(Ok(()))).count()
}

#[test]
fn keep_the_queued_calls_of_a_suspect_caller_until_it_has_read_its_results() {
    let result_sizes = [30 * KIB, 100 * KIB, 128 * KIB, 200 * KIB, 300 * KIB];
    assert_eq!(result_sizes.map(|result_bytes| count_results_after_partition(1024 * MIB, result_bytes)), [20; 5]);
}

/// A known bug (`journal/bugs/payload-memory/suspect-callers-queue.md`).
#[test]
#[should_panic(expected = "the host ran the queued calls and discarded their results")]
fn keep_the_queued_calls_of_a_suspect_caller_when_memory_is_short() {
    // Three results fill the session's share, and the host may discard those.
    let result_count = count_results_after_partition(3 * MIB / 4, 100 * KIB);
    assert!(result_count >= 17, "the host ran the queued calls and discarded their results");
}

/// Returns when a detached call behind 20 awaited ones starts, if the caller falls silent after all have arrived.
fn measure_start_of_detached_call(result_bytes: usize, is_port_closed: bool) -> Option<Duration> {
    let mut network = create_network(Config { max_buffered_bytes_per_peer: MIB / 4, ..Config::default() });
    let reference = network.obtain_reference(CALLER, HOST);
    network.start_calls(reference, 20, 0);
    let detached = network.start_call(reference, create_call(vec![1]));
    network.endpoints[CALLER].call(detached).detach();
    network.run_for(SECOND / 10);
    (network.isolated, network.rejected) = (Some(CALLER), is_port_closed.then_some(CALLER));
    let (silent_since, mut delay) = (network.now, None);
    for _ in 0..3000 {
        for request in std::mem::take(&mut network.requests[HOST]) {
            assert!(request.deadline > Some(network.now), "a call has started after its deadline");
            delay = delay.or((request.message.payload == [1]).then(|| network.now - silent_since));
            let result = OutgoingMessage { payload: vec![0; result_bytes], ..OutgoingMessage::default() };
            network.endpoints[HOST].request(request.id).finish(Ok(result));
        }
        network.run_for(SECOND / 10);
        assert!(network.endpoints[HOST].statistics().buffered_bytes < MIB / 2);
    }
    assert_eq!(network.endpoints[HOST].session_count(), 0);
    delay
}

#[test]
fn start_the_detached_call_of_a_killed_caller_behind_large_results() {
    for (result_bytes, is_port_closed, expected_seconds) in
        [(KIB, true, 0..3), (100 * KIB, true, 2..6), (100 * KIB, false, 15..18)]
    {
        let delay = measure_start_of_detached_call(result_bytes, is_port_closed);
        let is_expected = delay.is_some_and(|delay| expected_seconds.contains(&delay.as_secs()));
        assert!(is_expected, "result_bytes={result_bytes}, is_port_closed={is_port_closed}: {delay:?}");
    }
}

#[test]
fn keep_the_results_of_a_paused_caller_while_another_of_its_references_is_flushed() {
    let mut network = create_network(Config { max_buffered_bytes_per_peer: MIB / 4, ..Config::default() });
    let references = [(); 2].map(|()| network.obtain_reference(CALLER, HOST));
    let mut calls = Vec::from_iter((0..20).map(|_| network.start_call(references[0], create_call(vec![100]))));
    network.start_call(references[1], create_call(vec![1]));
    calls.push(network.start_call(references[1], OutgoingCall { timeout: Some(8 * SECOND), ..create_call(vec![0]) }));
    let detached = network.start_call(references[1], create_call(vec![0, 0]));
    network.endpoints[CALLER].call(detached).detach();
    network.run_for(SECOND / 10);
    let (blocking_request, mut has_detached_call_started) = (network.requests[HOST].pop_back(), false);
    let mut held_requests = Vec::from_iter(blocking_request);
    for step in 0..1000 {
        network.isolated = (step < 500).then_some(CALLER);
        network.requests[HOST].extend(held_requests.pop_if(|_| step == 100));
        for Request { id, message, .. } in std::mem::take(&mut network.requests[HOST]) {
            has_detached_call_started |= message.payload.len() == 2 && step < 500;
            let result = create_call(vec![0; usize::from(message.payload[0]) * KIB]).message;
            network.endpoints[HOST].request(id).finish(Ok(result));
        }
        network.run_for(SECOND / 100);
    }
    assert!(has_detached_call_started);
    assert_eq!(calls.iter().filter(|&&call| network.find_outcome(call) == Some(Ok(()))).count(), 21);
}
