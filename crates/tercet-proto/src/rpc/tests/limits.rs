//! What one peer can make a node keep or do, and the wake-ups of those who wait for a limit.

use super::*;
use crate::config::{KIB, MIB};
use crate::rpc::frame::encode_with_prefix;
use crate::rpc::ids::PlaceholderNumber;
use crate::rpc::tables::STEP_SIZE;

/// Makes `HOST` answer `sender` with `count` control frames of 6 bytes or more, which are never acknowledged.
fn request_control_frames(network: &mut Network, sender: usize, count: u64) {
    let host = &mut network.endpoints[HOST];
    let (key, _) = host.0.sessions.find_live(NodeKey::from_bytes([sender as u8; 32]).id()).next().unwrap();
    let mut bytes = Vec::new();
    (0..count).for_each(|_| encode_with_prefix(&ExportFrame::RequestResolve(PlaceholderNumber(0)), &mut bytes));
    host.0.update_session(key, |session| session.handle_data(ChannelId::MESSAGES, bytes.into()));
    while host.poll_event().is_some() {}
}

fn has_session(network: &Network, peer: usize) -> bool {
    let node_id = network.endpoints[peer].0.tables.node.id;
    network.endpoints[HOST].0.sessions.find_live(node_id).next().is_some()
}

#[test]
fn close_a_session_whose_control_frames_exceed_its_limit() {
    let mut network = Network::new(&Config { max_buffered_bytes_per_peer: MIB, ..Config::default() });
    network.obtain_reference(CALLER, HOST);
    request_control_frames(&mut network, CALLER, 170_000);
    assert!(has_session(&network, CALLER));
    request_control_frames(&mut network, CALLER, 10_000);
    assert!(!has_session(&network, CALLER));
}

/// Makes `HOST` answer `count` calls of `CALLEE` with 4 KiB each, before it sends any.
fn buffer_replies(network: &mut Network, count: usize, prepare: impl FnOnce(&mut Network)) {
    let references: Vec<_> = (0..count).map(|_| network.obtain_reference(CALLEE, HOST)).collect();
    for reference in references {
        network.endpoints[CALLEE].reference(reference).start_call(OutgoingCall::default()).unwrap();
    }
    network.run_for(Duration::from_millis(100));
    prepare(network);
    for request in std::mem::take(&mut network.requests[HOST]) {
        let result = OutgoingMessage { payload: vec![0; 4 * KIB], ..OutgoingMessage::default() };
        network.endpoints[HOST].request(request.id).finish(Ok(result));
    }
    let is_result = |event: &&Event| matches!(event, Event::CallEnded { result: Ok(_), .. });
    assert_eq!(network.take_events(CALLEE).iter().filter(is_result).count(), count);
    assert!(has_session(network, CALLEE));
}

#[test]
fn keep_a_session_whose_replies_exceed_its_limit() {
    buffer_replies(&mut Network::new(&Config { max_buffered_bytes_per_peer: MIB, ..Config::default() }), 400, |_| {});
}

#[test]
fn keep_a_session_within_its_share_while_another_fills_the_node() {
    let mut network = Network::new(&Config { max_buffered_bytes: 64 * MIB, ..Config::default() });
    let mut other_session = crate::memory::MemoryAccount::new(&network.endpoints[HOST].0.tables.node.quota);
    buffer_replies(&mut network, 100, |_| other_session.set(crate::memory::Category::Frames, 64 * MIB));
}

#[test]
fn close_a_session_of_a_full_node_only_for_control_frames_beyond_its_guarantee() {
    let mut network = Network::new(&Config { max_buffered_bytes: 64 * MIB, ..Config::default() });
    network.obtain_reference(CALLER, HOST);
    let mut other_session = crate::memory::MemoryAccount::new(&network.endpoints[HOST].0.tables.node.quota);
    other_session.set(crate::memory::Category::Frames, 64 * MIB);
    request_control_frames(&mut network, CALLER, 100_000);
    assert!(has_session(&network, CALLER));
    request_control_frames(&mut network, CALLER, 100_000);
    assert!(!has_session(&network, CALLER));
}

#[test]
fn keep_a_session_that_acknowledges_its_replies_while_another_fills_the_node() {
    let mut network = Network::new(&Config { max_buffered_bytes: 8 * MIB, ..Config::default() });
    let mut other_session = crate::memory::MemoryAccount::new(&network.endpoints[HOST].0.tables.node.quota);
    buffer_replies(&mut network, 100, |_| other_session.set(crate::memory::Category::SendStreams, 9 * MIB));
}

#[test]
fn close_only_the_silent_session_whose_replies_overfill_the_node() {
    for (reply_count, is_kept) in [(100, true), (400, false)] {
        let mut network = Network::new(&Config { max_buffered_bytes: MIB, ..Config::default() });
        let mut other_session = crate::memory::MemoryAccount::new(&network.endpoints[HOST].0.tables.node.quota);
        let references: Vec<_> = (0..reply_count).map(|_| network.obtain_reference(CALLER, HOST)).collect();
        references.into_iter().for_each(|reference| _ = network.start_call(reference, OutgoingCall::default()));
        network.run_for(Duration::from_millis(100));
        other_session.set(crate::memory::Category::SendStreams, 900 * KIB);
        network.isolated = Some(CALLER);
        for request in std::mem::take(&mut network.requests[HOST]) {
            let result = OutgoingMessage { payload: vec![0; 4 * KIB], ..OutgoingMessage::default() };
            network.endpoints[HOST].request(request.id).finish(Ok(result));
        }
        network.run_for(Duration::from_secs(10));
        assert_eq!(has_session(&network, CALLER), is_kept, "reply_count={reply_count}");
    }
}

#[test]
fn limit_the_probes_that_reports_of_failed_hosts_cause() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, CALLEE);
    network.obtain_reference(CALLEE, HOST);
    let (session, host) = (network.find_route(reference).session, network.endpoints[HOST].0.tables.node.id);
    let count_bytes = |network: &Network| network.endpoints[HOST].statistics().counters.bytes_received;
    let initial_count = count_bytes(&network);
    for _ in 0..1000 {
        network.send_frame(CALLER, session, &ExportFrame::HostFailed(host));
        network.run_for(Duration::from_millis(1));
    }
    let byte_count = count_bytes(&network) - initial_count;
    assert!((1..5000).contains(&byte_count), "1,000 reports caused {byte_count} bytes of probes");
}

#[test]
fn wake_every_reference_that_has_capacity_although_the_first_make_no_call() {
    let config = Config { max_buffered_bytes_per_peer: 64 * KIB, ..Config::default() };
    let mut network = Network::with_configs([config, Config::default(), Config::default()]);
    let [long, first, second, waiters @ ..] = [(); 203].map(|()| network.obtain_reference(CALLER, HOST));
    for (reference, length) in [(long, 0), (first, 60 * KIB), (second, 10 * KIB)] {
        network.endpoints[CALLER].reference(reference).start_call(create_call(vec![0; length])).unwrap();
    }
    assert!(waiters.iter().all(|&waiter| network.endpoints[CALLER].reference(waiter).poll_capacity().is_pending()));
    network.take_request(HOST).unwrap();
    while let Some(request) = network.take_request(HOST) {
        network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    }
    network.run_for(Duration::from_secs(2));
    let events = network.take_events(CALLER);
    assert_eq!(events.iter().filter(|event| matches!(event, Event::ReferenceChanged(_))).count(), waiters.len());
}

/// Returns the largest number of exports that `HOST` frees in one step, while `CALLER` gives up 2,000 in `release`.
fn measure_teardown_step(release: fn(&mut Network, Vec<ReferenceId>)) -> usize {
    let mut network = Network::new(&Config::default());
    let uri = network.publish_object(HOST);
    let references = (0..2000).map(|_| network.endpoints[CALLER].connect(&uri)).collect();
    network.run_for(Duration::from_secs(1));
    let count_exports = |network: &Network| network.endpoints[HOST].statistics().hosted_reference_count;
    let mut counts = vec![count_exports(&network)];
    release(&mut network, references);
    while counts.last() > Some(&1) {
        let (deadline, index) = network.find_next_deadline().unwrap();
        network.set_time(deadline);
        network.poll_endpoint(index);
        counts.push(count_exports(&network));
    }
    counts.windows(2).map(|pair| pair[0] - pair[1]).max().unwrap()
}

#[test]
fn free_exports_in_bounded_steps() {
    let step_sizes = [
        measure_teardown_step(|network, ids| {
            ids.into_iter().for_each(|id| network.endpoints[CALLER].reference(id).release())
        }),
        measure_teardown_step(|network, _| network.endpoints[CALLER].close()),
        measure_teardown_step(|network, _| network.isolated = Some(CALLER)),
        measure_teardown_step(|network, _| {
            _ = network.endpoints[HOST].evict(network.endpoints[CALLER].0.tables.node.id)
        }),
    ];
    assert!(step_sizes.iter().all(|&size| size <= 2 * STEP_SIZE), "{step_sizes:?}");
}

#[test]
fn admit_references_in_place_of_those_whose_release_is_queued() {
    let mut network = Network::new(&Config { max_references_per_peer: 1000, ..Config::default() });
    let (uri, mut references) = (network.publish_object(HOST), Vec::new());
    for _ in 0..2 {
        let caller = &mut network.endpoints[CALLER];
        references.into_iter().for_each(|id| caller.reference(id).release());
        references = (0..1000).map(|_| caller.connect(&uri)).collect();
        network.run_for(Duration::from_secs(1));
        assert!(
            references.iter().all(|&id| network.endpoints[CALLER].reference(id).poll_ready() == Poll::Ready(Ok(())))
        );
    }
}

#[test]
fn send_the_calls_of_a_fence_before_those_that_wait_for_it() {
    let host_config = Config { max_buffered_bytes_per_peer: 128 * KIB, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let reference = network.obtain_reference(CALLER, HOST);
    let caller = &mut network.endpoints[CALLER];
    (0..4).for_each(|_| _ = caller.reference(reference).start_call(create_call(vec![0; 30 * KIB])).unwrap());
    for _ in 0..3 {
        let Poll::Ready(Ok(certificate)) = caller.issue_certificate(&reference.into(), caller.0.tables.node.id) else {
            panic!("`reference` is not confirmed");
        };
        let gift = caller.redeem(certificate);
        caller.reference(gift).start_call(create_call(vec![1; 30 * KIB])).unwrap();
    }
    let mut payloads = Vec::new();
    while let Some(request) = network.take_request(HOST) {
        network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
        payloads.push(request.message.payload[0]);
    }
    assert_eq!(payloads, [0, 0, 0, 0, 1, 1, 1]);
}

#[test]
fn send_a_small_call_while_a_large_one_waits_for_credit() {
    let host_config = Config { max_buffered_bytes_per_peer: 64 * KIB, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let references = [(); 3].map(|()| network.obtain_reference(CALLER, HOST));
    for (reference, length) in references.into_iter().zip([40 * KIB, 40 * KIB, 1]) {
        network.endpoints[CALLER].reference(reference).start_call(create_call(vec![0; length])).unwrap();
    }
    let lengths = std::iter::from_fn(|| Some(network.take_request(HOST)?.message.payload.len()));
    assert_eq!(lengths.collect::<Vec<_>>(), [40 * KIB, 1]);
}

#[test]
fn suspend_only_the_handlers_of_methods_with_large_results() {
    let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 64 * KIB, ..Config::default() });
    let [finished, large, small] = ["large", "large", "small"].map(|method| {
        let reference = network.obtain_reference(CALLER, HOST);
        let call = OutgoingCall { method: method.into(), ..OutgoingCall::default() };
        network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
        network.take_request(HOST).unwrap().id
    });
    let host = &mut network.endpoints[HOST];
    host.request(finished).finish(Ok(OutgoingMessage { payload: vec![0; 60 * KIB], ..OutgoingMessage::default() }));
    assert_eq!([large, small].map(|id| host.request(id).poll_reply_capacity()), [Poll::Pending, Poll::Ready(())]);
}

#[test]
fn release_local_objects_as_fast_as_they_are_created() {
    let [mut host, ..] = Network::new(&Config::default()).endpoints;
    for _ in 0..10 {
        let references: Vec<_> = (0..1000).map(|_| host.create_object(Default::default()).1).collect();
        references.into_iter().for_each(|reference| host.reference(reference).release());
        host.handle_timeout();
        while host.poll_event().is_some() {}
        assert!(host.statistics().object_count <= 1000);
    }
}

/// The allocator's next size classes are 256 and 768 bytes, and those after them a fifth larger.
#[test]
fn keep_exports_and_sessions_within_their_size_classes() {
    use crate::rpc::session::{Export, Session};
    assert!(size_of::<Export>() <= 224, "an export takes {} bytes", size_of::<Export>());
    assert!(size_of::<Session>() <= 640, "a session takes {} bytes", size_of::<Session>());
}

#[test]
fn send_a_call_of_any_size_beside_a_concurrent_call() {
    for length in [(64 << 10) - 1000, 200_000, 400_000] {
        let host_config = Config { max_buffered_bytes_per_peer: 256 << 10, ..Config::default() };
        let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_call(reference, create_call(vec![0; 1000]));
        let long_poll = network.take_request(HOST).unwrap();
        network.endpoints[HOST].request(long_poll.id).unblock_queue();
        network.start_call(reference, create_call(vec![0; length]));
        network.run_for(Duration::from_secs(5));
        assert!(network.take_request(HOST).is_some(), "length={length}");
    }
}

#[test]
fn wake_a_reference_with_a_long_call_when_other_references_free_their_capacity() {
    let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 256 << 10, ..Config::default() });
    let [reference, other] = [(); 2].map(|()| network.obtain_reference(CALLER, HOST));
    network.start_call(reference, OutgoingCall::default());
    network.take_request(HOST).unwrap();
    (0..4).for_each(|_| _ = network.start_call(other, create_call(vec![0; 50_000])));
    assert!(network.endpoints[CALLER].reference(reference).poll_capacity().is_pending());
    network.answer_requests(HOST);
    assert!(
        network.events[CALLER].iter().any(|event| matches!(event, Event::ReferenceChanged(id) if *id == reference))
    );
}

#[test]
fn start_nested_local_calls_that_together_exceed_the_limit_of_a_peer() {
    let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 256 << 10, ..Config::default() });
    for depth in 0..8 {
        let (_, object) = network.endpoints[CALLER].create_object(Default::default());
        network.start_call(object, create_call(vec![0; 100_000]));
        assert!(network.take_request(CALLER).is_some(), "depth={depth}");
    }
}
