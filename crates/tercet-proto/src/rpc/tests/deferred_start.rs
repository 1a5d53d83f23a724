//! Requests that wait for an executor, which checks them again before it starts their methods.

use super::*;

/// Makes a detached call through a new gift, before its confirmation. Returns the gift and the request, which waits.
fn defer_call_on_gift(network: &mut Network, is_confirmation_lost: bool) -> (ReferenceId, RequestId) {
    let options = ObjectOptions { defers_start: true, ..ObjectOptions::default() };
    let (_, object) = network.endpoints[HOST].create_object(options);
    let uri = network.endpoints[HOST].publish("object", object.into()).unwrap();
    let reference = network.endpoints[CALLER].connect(&uri);
    network.endpoints[CALLEE].connect(&uri);
    network.take_events(CALLER);
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    let (call, _) = network.endpoints[CALLEE].reference(gift).start_call(OutgoingCall::default()).unwrap();
    network.endpoints[CALLEE].call(call).detach();
    network.poll_endpoint(CALLEE);
    network.cut = is_confirmation_lost.then_some([CALLEE, HOST]);
    let request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(request.id).mark_started();
    (gift, request.id)
}

#[test]
fn detached_call_does_not_start_after_its_handoff_has_ended() {
    let mut network = Network::new(&Config::default());
    let (gift, request) = defer_call_on_gift(&mut network, true);
    network.run_until(|network| matches!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Err(_))));
    assert!(matches!(network.endpoints[HOST].request(request).check_start(false), Err(RequestError::Refused(_))));
}

#[test]
fn call_on_a_confirmed_gift_starts_after_the_start_window() {
    let mut network = Network::new(&Config::default());
    let (_, request) = defer_call_on_gift(&mut network, false);
    network.run_for(2 * Config::default().handoff_timeout);
    assert!(network.endpoints[HOST].request(request).check_start(false).is_ok());
}
