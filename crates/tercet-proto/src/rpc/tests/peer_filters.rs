//! Evictions and gifts at a host with a peer filter.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn create_no_session_for_a_peer_that_is_evicted_after_it_has_passed_the_filter() {
    let (mut network, is_banned) = (Network::new(&Config::default()), Arc::new(AtomicBool::new(false)));
    let filter_state = is_banned.clone();
    network.endpoints[HOST].set_peer_filter(PeerFilter::new(move |_| !filter_state.load(Relaxed)));
    let uri = network.publish_object(HOST);
    let ([caller, _, host], mut datagram) = (&mut network.endpoints, Vec::new());
    let reference = caller.connect(&uri);
    while caller.poll_event().is_some() {}
    caller.run_handshakes();
    caller.poll_datagram(&mut datagram, 1).unwrap();
    host.handle_datagram(create_address(CALLER), &mut datagram);
    let output = host.poll_handshake().unwrap().run();
    is_banned.store(true, Relaxed);
    host.evict(caller.0.tables.node.id);
    host.finish_handshake(output);
    network.run_for(5 * SECOND);
    let state = network.endpoints[CALLER].reference(reference).poll_ready();
    assert!(matches!(state, Poll::Ready(Err(ReferenceError::Session(SessionError::PeerRefused(..))))), "{state:?}");
}

#[test]
fn redeem_a_new_certificate_beside_an_expired_one_of_the_same_giver() {
    let mut network = Network::new(&Config::default());
    let giver = network.endpoints[CALLER].0.tables.node.id;
    let is_allowed =
        move |introduction: Introduction| [introduction.giver, Some(introduction.peer)].contains(&Some(giver));
    network.endpoints[HOST].set_peer_filter(PeerFilter::new(is_allowed));
    let (inbox, reference) = (network.obtain_reference(CALLER, CALLEE), network.obtain_reference(CALLER, HOST));
    network.isolated = Some(CALLEE);
    for duration in [20 * SECOND, 11 * SECOND] {
        network.start_call(inbox, OutgoingCall { timeout: Some(Duration::MAX), ..create_gift_call(reference.into()) });
        network.run_for(duration);
    }
    // Both gifts arrive before the handshake ends.
    (network.isolated, network.cut) = (None, Some([CALLEE, HOST]));
    network.run_until(|network| !network.requests[CALLEE].is_empty());
    let gifts = Vec::from_iter(network.answer_requests(CALLEE).iter().map(|request| request.message.references[0]));
    network.cut = None;
    network.run_for(5 * SECOND);
    let states = Vec::from_iter(gifts.into_iter().map(|id| network.endpoints[CALLEE].reference(id).poll_ready()));
    assert_eq!(states, [Err(ReferenceError::CertificateExpired), Ok(())].map(Poll::Ready));
}

#[test]
fn send_the_recipient_of_a_promise_to_no_callee_that_may_refuse_it() {
    const RECIPIENT: usize = HOST;
    let mut network = Network::new(&Config::default());
    let recipient = network.endpoints[RECIPIENT].0.tables.node.id;
    network.endpoints[CALLEE].set_peer_filter(PeerFilter::new(move |introduction| introduction.peer != recipient));
    let inbox = network.obtain_reference(CALLER, RECIPIENT);
    let (promise, request) = network.create_promise();
    let result = network.obtain_reference(CALLEE, CALLER);
    network.start_call(inbox, create_gift_call(promise.into()));
    network.poll_endpoint(CALLER);
    let gift = network.endpoints[RECIPIENT].poll_request().unwrap().message.references[0];
    network.endpoints[RECIPIENT].reference(gift).start_call(create_call(vec![1])).unwrap();
    network.run_for(SECOND);
    network.endpoints[CALLEE].request(request.id).finish(Ok(create_gift_call(result.into()).message));
    assert_eq!(super::pipelines::list_payloads(&mut network, CALLER), [1]);
}
