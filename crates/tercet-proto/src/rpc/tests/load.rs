//! Wide messages, and callers of an overloaded host.

use super::*;

#[test]
fn send_a_wide_message_in_one_flight_before_the_givers_calls() {
    let mut network = Network::new(&Config::default());
    let [gift, recipient] = [HOST, CALLEE].map(|host| network.obtain_reference(CALLER, host));
    let giver = &mut network.endpoints[CALLER];
    giver.reference(gift).start_call(OutgoingCall::default()).unwrap();
    let message = OutgoingMessage { references: vec![gift.into(); 500], ..OutgoingMessage::default() };
    giver.reference(recipient).start_call(OutgoingCall { message, ..OutgoingCall::default() }).unwrap();
    while giver.poll_event().is_some() {}

    let mut datagram = Vec::new();
    while let Some(transmit) = network.endpoints[CALLER].poll_datagram(&mut datagram, 1)
        && transmit.destination == create_address(CALLEE)
    {
        network.endpoints[CALLEE].handle_datagram(create_address(CALLER), &mut datagram);
        datagram.clear();
    }
    let request = network.endpoints[CALLEE].poll_request();
    assert_eq!(request.map(|request| request.message.references.len()), Some(500));
}

#[test]
fn refuse_held_calls_at_the_caller_unless_unawaited_last_or_before_a_gift() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let start_call = |network: &mut Network, index: u8| {
        let (id, _) = network.endpoints[CALLER].reference(reference).start_call(create_call(vec![index])).unwrap();
        network.endpoints[CALLER].call(id).mark_awaited();
        id
    };
    start_call(&mut network, 0);
    let (request, delay) = (network.take_request(HOST).unwrap(), Duration::from_secs(1));
    network.endpoints[HOST].request(request.id).finish(Err(RequestError::Overloaded { delay }));
    network.take_events(CALLER);

    start_call(&mut network, 1);
    network.issue_certificate(reference);
    let [second, detached, fourth, cancelled, _] = [2, 3, 4, 5, 6].map(|index| start_call(&mut network, index));
    network.endpoints[CALLER].call(detached).detach();
    network.endpoints[CALLER].call(cancelled).cancel();
    network.run_for(delay / 2);
    let refused_calls = network.take_events(CALLER).into_iter().filter_map(|event| match event {
        Event::CallEnded { call, result: Err(CallError::NotExecuted(RejectReason::Overloaded { .. })) } => Some(call),
        _ => None,
    });
    assert_eq!(refused_calls.collect::<Vec<_>>(), [second, fourth]);
    for expected in [1, 3, 5, 6] {
        let request = network.take_request(HOST).unwrap();
        assert_eq!(request.message.payload, [expected]);
        network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    }
}
