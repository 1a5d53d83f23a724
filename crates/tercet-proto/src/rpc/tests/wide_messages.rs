//! Messages with hundreds of references.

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
fn write_the_earlier_calls_of_a_burst_while_it_continues() {
    let mut network = Network::new(&Config::default());
    let references = Vec::from_iter((0..100).map(|_| network.obtain_reference(CALLER, HOST)));
    let caller = &mut network.endpoints[CALLER];
    for &id in &references {
        caller.reference(id).start_call(OutgoingCall::default()).unwrap();
    }
    let is_sent = |&id: &ReferenceId| caller.0.tables.references[id].calls.first_unsent().is_none();
    assert_eq!(references.iter().map(is_sent).collect::<Vec<_>>(), [[true].repeat(67), [false].repeat(33)].concat());
}
