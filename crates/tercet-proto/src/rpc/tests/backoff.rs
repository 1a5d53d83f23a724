//! A caller sends an overloaded host little more than it serves.

use super::*;
use crate::{Features, GiftClasses};

const HOST_DELAY: Duration = Duration::from_millis(500);

/// Makes a call with `timeout`, which the host refuses after `HOST_DELAY`.
fn overload_host(timeout: Option<Duration>) -> (Network, ReferenceId) {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let call = OutgoingCall { timeout, ..OutgoingCall::default() };
    network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
    network.run_for(HOST_DELAY);
    let request = network.requests[HOST].pop_front().unwrap();
    network.endpoints[HOST].request(request.id).finish(Err(RequestError::Overloaded { delay: HOST_DELAY }));
    network.run_for(Duration::from_millis(1));
    (network, reference)
}

fn start_calls(network: &mut Network, holder: usize, reference: ReferenceId, call_count: usize) -> Vec<CallId> {
    let start_call = |_| network.endpoints[holder].reference(reference).start_call(OutgoingCall::default()).unwrap().0;
    (0..call_count).map(start_call).collect()
}

/// Answers each request within a millisecond for `duration_ms`, and returns their number.
fn serve_requests(network: &mut Network, duration_ms: u32) -> usize {
    let serve_request = |_: &u32| {
        network.run_for(Duration::from_millis(1));
        let request = network.requests[HOST].pop_front();
        request.map(|request| network.endpoints[HOST].request(request.id).finish(Ok(Default::default()))).is_some()
    };
    (0..duration_ms).filter(serve_request).count()
}

fn count_throttled_calls(network: &Network) -> usize {
    let expected = CallError::NotExecuted(RejectReason::Throttled { delay: HOST_DELAY });
    let events = network.events[CALLER].iter();
    events.filter(|event| matches!(event, Event::CallEnded { result: Err(error), .. } if *error == expected)).count()
}

#[test]
fn refuse_excess_calls_without_a_packet_and_let_a_later_gift_pass_them() {
    let (mut network, reference) = overload_host(None);
    network.run_for(Duration::from_millis(200));
    let initial_bytes = network.endpoints[CALLER].statistics().counters.bytes_sent;
    start_calls(&mut network, CALLER, reference, 50);
    assert_eq!((serve_requests(&mut network, 101), count_throttled_calls(&network)), (0, 50));
    assert_eq!(network.endpoints[CALLER].statistics().counters.bytes_sent, initial_bytes);

    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    start_calls(&mut network, CALLEE, gift, 1);
    assert_eq!(serve_requests(&mut network, 50), 1);
}

#[test]
fn send_all_calls_again_once_the_host_serves_them() {
    let (mut network, reference) = overload_host(None);
    network.run_for(HOST_DELAY);
    start_calls(&mut network, CALLER, reference, 50);
    assert_eq!(serve_requests(&mut network, 200), 50);
}

#[test]
fn never_refuse_a_call_that_is_detached_or_cancelled_or_precedes_a_gift() {
    let (mut network, reference) = overload_host(None);
    start_calls(&mut network, CALLER, reference, 2);
    network.issue_certificate(reference);
    let ids = start_calls(&mut network, CALLER, reference, 2);
    network.endpoints[CALLER].call(ids[0]).detach();
    network.endpoints[CALLER].call(ids[1]).cancel();
    network.run_for(Duration::from_millis(200));
    assert_eq!(serve_requests(&mut network, 20), 4);
}

#[test]
fn ignore_the_refusal_of_a_call_that_was_close_to_its_deadline() {
    let (mut network, reference) = overload_host(Some(HOST_DELAY + Duration::from_millis(50)));
    start_calls(&mut network, CALLER, reference, 50);
    assert_eq!(serve_requests(&mut network, 200), 50);
}

#[test]
fn serve_a_light_caller_before_one_that_backs_off() {
    for (delay_s, expected_callers) in [(1, [CALLEE, CALLER]), (3, [CALLER, CALLEE])] {
        let (mut network, reference) = overload_host(None);
        let light_reference = network.obtain_reference(CALLEE, HOST);
        network.run_for(Duration::from_secs(delay_s));
        // Both calls arrive before the host starts one.
        for (holder, reference) in [(CALLER, reference), (CALLEE, light_reference)] {
            start_calls(&mut network, holder, reference, 1);
            network.poll_endpoint(holder);
        }
        let callers = [(); 2].map(|()| network.take_request(HOST).unwrap().caller);
        let expected_callers = expected_callers.map(|index| network.endpoints[index].0.tables.node.id);
        assert_eq!(callers, expected_callers, "delay_s={delay_s}");
    }
}

/// Detaches 1,000 calls, of which the host reports the first as having waited for 4 s. Returns their reference.
fn overload_host_with_detached_calls(network: &mut Network) -> ReferenceId {
    let reference = network.obtain_reference(CALLER, HOST);
    (0..1000).for_each(|_| detach_call(network, reference).unwrap());
    network.run_for(Duration::from_millis(100));
    let request = &network.requests[HOST][0];
    assert!(request.is_detached && !request.is_refusable);
    network.endpoints[HOST].request(request.id).report_overload(Duration::from_secs(4));
    network.run_for(Duration::ZERO);
    reference
}

fn detach_call(network: &mut Network, reference: ReferenceId) -> Result<(), RejectReason> {
    let (id, _) = network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default())?;
    network.endpoints[CALLER].call(id).detach();
    Ok(())
}

#[test]
fn refuse_detached_calls_until_the_backlog_of_an_overloaded_host_is_short() {
    let mut network = Network::new(&Config::default());
    let idle_reference = network.obtain_reference(CALLER, HOST);
    let reference = overload_host_with_detached_calls(&mut network);
    assert_eq!(detach_call(&mut network, reference), Err(RejectReason::Throttled { delay: Duration::from_secs(4) }));
    assert_eq!(detach_call(&mut network, idle_reference), Ok(()));
    let mut served_count = 0;
    while detach_call(&mut network, reference).is_err() {
        served_count += serve_requests(&mut network, 1);
    }
    assert!((700..=900).contains(&served_count), "served_count={served_count}");
    assert_eq!(served_count + serve_requests(&mut network, 4000), 1002);
    assert!((0..2000).all(|_| detach_call(&mut network, reference).is_ok()), "the window has outlasted the overload");
}

#[test]
fn delay_but_never_refuse_the_detached_calls_of_a_program_that_waits_for_capacity() {
    let mut network = Network::new(&Config::default());
    let reference = overload_host_with_detached_calls(&mut network);
    assert!(network.endpoints[CALLER].reference(reference).poll_capacity().is_pending());
    assert_eq!(detach_call(&mut network, reference), Ok(()));
    serve_requests(&mut network, 600);
    network.events[CALLER].clear();
    assert!(network.endpoints[CALLER].reference(reference).poll_capacity().is_pending());
    serve_requests(&mut network, 350);
    assert!(
        network.events[CALLER].iter().any(|event| matches!(event, Event::ReferenceChanged(id) if *id == reference))
    );
    assert!(network.endpoints[CALLER].reference(reference).poll_capacity().is_ready());
}

#[test]
fn refuse_no_call_of_a_light_reference_and_no_pipelined_call_during_a_flood() {
    let mut network = Network::new(&Config::default());
    let light_reference = network.obtain_reference(CALLER, HOST);
    let reference = overload_host_with_detached_calls(&mut network);
    start_calls(&mut network, CALLER, light_reference, 100);
    assert!((0..8).all(|_| detach_call(&mut network, light_reference).is_ok()));
    let pipelined_call = OutgoingCall { returns_reference: true, ..OutgoingCall::default() };
    assert!(network.endpoints[CALLER].reference(reference).start_call(pipelined_call).is_ok());
}

#[test]
fn end_the_window_although_slow_calls_keep_it_full() {
    let mut network = Network::new(&Config::default());
    let other_reference = network.obtain_reference(CALLER, HOST);
    let reference = overload_host_with_detached_calls(&mut network);
    network.requests[HOST].clear();
    for second in 0..15 {
        assert_eq!(detach_call(&mut network, reference).is_ok(), second >= 14, "second={second}");
        detach_call(&mut network, other_reference).unwrap();
        assert_eq!(serve_requests(&mut network, 1000), 1);
    }
}

#[test]
fn back_off_only_in_the_traffic_class_that_is_overloaded() {
    let [batch, interactive] = [0, 1];
    for (names, masked_features, expected) in [
        (["batch", "interactive"], Features::empty(), [0, 5]),
        (["default", "interactive"], Features::empty(), [0, 5]),
        (["batch", "default"], Features::empty(), [0, 5]),
        (["batch", "interactive"], Features::TRAFFIC_CLASSES, [0, 0]),
    ] {
        let config = Config::from_toml("traffic_classes = { interactive = 8, batch = 1 }").unwrap();
        let mut network =
            Network::with_configs([Config { masked_features, ..Config::default() }, Config::default(), config]);
        let connect_class = |network: &mut Network, name: &str| {
            let (mut classes, host) = (GiftClasses::default(), &mut network.endpoints[HOST]);
            classes.select_class(name);
            let gift = Gift { classes: Some(classes.into()), ..host.create_object(Default::default()).1.into() };
            let uri = host.publish(name, gift).unwrap();
            network.endpoints[CALLER].connect(&uri)
        };
        let overloaded = connect_class(&mut network, names[batch]);
        start_calls(&mut network, CALLER, overloaded, 1);
        network.run_for(HOST_DELAY);
        let request = network.requests[HOST].pop_front().unwrap();
        network.endpoints[HOST].request(request.id).finish(Err(RequestError::Overloaded { delay: HOST_DELAY }));
        network.run_for(Duration::from_millis(1));
        // The calls are made before their references are confirmed.
        let served_counts = [(batch, 150), (interactive, 20)].map(|(index, duration_ms)| {
            let reference = connect_class(&mut network, names[index]);
            start_calls(&mut network, CALLER, reference, 5);
            serve_requests(&mut network, duration_ms)
        });
        assert_eq!(served_counts, expected, "names={names:?}, masked_features={masked_features:?}");
    }
}
