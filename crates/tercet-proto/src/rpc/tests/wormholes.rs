//! What counts against `max_wormhole_bytes`.

use super::*;

/// Cuts the giver off, and returns the payload lengths of the calls that reach the host through a gift's wormhole.
/// `before` precedes the call of one byte and the gift, and `after` follows them at once.
fn list_carried_calls(before: fn(&mut Network, Vec<ReferenceId>), after: fn(&mut Network, ReferenceId)) -> Vec<usize> {
    let mut network = Network::new(&Config::default());
    let (inbox, uri) = (network.obtain_reference(CALLER, CALLEE), network.publish_object(HOST));
    let mut others: Vec<_> = (0..500).map(|_| network.endpoints[CALLER].connect(&uri)).collect();
    let reference = others.pop().unwrap();
    network.run_for(Duration::from_secs(1));
    network.start_call(reference, create_call(vec![0; 2000]));
    network.answer_requests(HOST);
    network.cut = Some([CALLER, HOST]);
    before(&mut network, others);
    network.run_for(Duration::ZERO);
    network.start_call(reference, create_call(vec![0]));
    network.start_call(inbox, create_gift_call(reference.into()));
    after(&mut network, reference);
    network.answer_requests(HOST).iter().map(|request| request.message.payload.len()).collect()
}

#[test]
fn carry_an_earlier_call_although_a_large_one_follows_the_gift() {
    let call_again = |network: &mut Network, reference| _ = network.start_call(reference, create_call(vec![0; 2000]));
    assert_eq!(list_carried_calls(|_, _| {}, call_again), [1]);
}

#[test]
fn carry_a_call_behind_the_releases_of_other_references() {
    let release_all = |network: &mut Network, others: Vec<_>| {
        others.into_iter().for_each(|other| network.endpoints[CALLER].reference(other).release())
    };
    assert_eq!(list_carried_calls(release_all, |_, _| {}), [1]);
}

#[test]
fn carry_the_calls_on_other_references_only_within_the_limit() {
    fn call_other<const LENGTH: usize>(network: &mut Network, others: Vec<ReferenceId>) {
        network.start_call(others[0], create_call(vec![0; LENGTH]));
    }
    assert_eq!(list_carried_calls(call_other::<900>, |_, _| {}), [900, 1]);
    assert!(list_carried_calls(call_other::<1024>, |_, _| {}).is_empty());
}

#[test]
fn copy_other_frames_into_only_a_few_certificates_of_a_burst() {
    let mut network = Network::new(&Config::default());
    let uri = network.publish_object(HOST);
    let mut others: Vec<_> = (0..2000).map(|_| network.endpoints[CALLER].connect(&uri)).collect();
    let reference = others.pop().unwrap();
    network.run_for(Duration::from_secs(1));
    network.isolated = Some(HOST);
    others.into_iter().for_each(|other| network.endpoints[CALLER].reference(other).release());
    network.run_for(Duration::ZERO);
    network.start_call(reference, OutgoingCall::default());
    let byte_count: usize = (0..1000).map(|_| network.issue_certificate(reference).wormhole.len()).sum();
    assert!((10_000..200_000).contains(&byte_count), "the wormholes have {byte_count} bytes");
}

/// A known limit (`journal/bugs/certificates-drain/wormhole-before-later-call.md`).
#[test]
#[should_panic(expected = "only 8 certificates carry their calls")]
fn carry_the_calls_between_many_gifts_behind_other_frames() {
    let mut network = Network::new(&Config::default());
    let others = [(); 500].map(|()| network.obtain_reference(CALLER, HOST));
    let reference = network.obtain_reference(CALLER, HOST);
    network.cut = Some([CALLER, HOST]);
    others.into_iter().for_each(|other| network.endpoints[CALLER].reference(other).release());
    network.run_for(Duration::ZERO);
    let has_wormhole = |_: &_| {
        network.start_call(reference, OutgoingCall::default());
        !network.issue_certificate(reference).wormhole.is_empty()
    };
    let count = (0..12).filter(has_wormhole).count();
    assert!(count == 12, "only {count} certificates carry their calls");
}
