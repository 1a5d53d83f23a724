//! `CALLER` gives `CALLEE` the promise of a call to `HOST`, and resolves the placeholder with every kind of descriptor.

use super::*;
use crate::rpc::ids::PlaceholderNumber;
use crate::rpc::message::Descriptor;

const SECOND: Duration = Duration::from_secs(1);
const MAX_HOST_MESSAGE_BYTES: usize = 1024;

struct PromiseGift {
    network: Network,
    /// The giver's reference to an object of `HOST`.
    store: ReferenceId,
    /// The giver's session with the recipient.
    session: SessionKey,
    /// The call whose result is promised.
    request: RequestId,
    /// The recipient's call through the gift, which has reached `HOST`.
    call: CallId,
}

fn give_promise() -> PromiseGift {
    let host_config = Config { max_message_bytes: MAX_HOST_MESSAGE_BYTES, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let (store, inbox) = (network.obtain_reference(CALLER, HOST), network.obtain_reference(CALLER, CALLEE));
    let call = OutgoingCall { returns_reference: true, ..OutgoingCall::default() };
    let promise = network.endpoints[CALLER].reference(store).start_call(call).unwrap().1.unwrap();
    let request = network.take_request(HOST).unwrap().id;
    let call = OutgoingCall { message: create_result(promise), ..OutgoingCall::default() };
    network.endpoints[CALLER].reference(inbox).start_call(call).unwrap();
    let gift = network.take_request(CALLEE).unwrap().message.references[0];
    let (call, _) = network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![1])).unwrap();
    network.run_for(SECOND / 10);
    assert_eq!(network.endpoints[HOST].queued_call_count(), 1);
    PromiseGift { session: network.find_route(inbox).session, network, store, request, call }
}

fn create_result(reference: ReferenceId) -> OutgoingMessage {
    OutgoingMessage { references: vec![reference.into()], ..OutgoingMessage::default() }
}

/// Answers every request. Returns the endpoints that ran one, and the outcome of `call`.
fn finish_requests(network: &mut Network, call: CallId) -> (Vec<usize>, Result<(), CallError>) {
    let mut hosts = Vec::new();
    for index in [HOST, CALLER, CALLEE].repeat(3) {
        network.run_for(SECOND);
        while let Some(request) = network.take_request(index) {
            network.endpoints[index].request(request.id).finish(Ok(OutgoingMessage::default()));
            hosts.push(index);
        }
    }
    let outcome = network.take_events(CALLEE).into_iter().find_map(|event| match event {
        Event::CallEnded { call: id, result, .. } if id == call => Some(result.map(drop)),
        _ => None,
    });
    (hosts, outcome.unwrap())
}

#[test]
fn run_a_call_once_whatever_the_giver_resolves_its_promise_to() {
    for index in 0..7 {
        let PromiseGift { mut network, store, session, request, call } = give_promise();
        let (_, own_object) = network.endpoints[CALLER].create_object(Default::default());
        let [same_host, third_host] = [store, own_object].map(|id| Box::new(network.issue_certificate(id)));
        let number = PlaceholderNumber(9);
        let descriptor = match index {
            0 => Descriptor::Placeholder { number, certificate: Some(same_host) },
            1 => Descriptor::Placeholder { number, certificate: None },
            2 => Descriptor::Certificate { certificate: same_host, lazy_since: None },
            3 => Descriptor::Certificate { certificate: third_host, lazy_since: None },
            4 => Descriptor::Hosted { reference: ReferenceNumber(9), object_number: 1 },
            5 => Descriptor::Broken(ReferenceError::Revoked),
            _ => Descriptor::Promise,
        };
        // The host runs the call, and its confirmation is delayed until the giver's answer has arrived.
        network.isolated = Some(HOST);
        let (_, child) = network.endpoints[HOST].create_object(Default::default());
        network.endpoints[HOST].request(request).finish(Ok(create_result(child)));
        network.send_frame(CALLER, session, &ImportFrame::Resolve { placeholder: PlaceholderNumber(0), descriptor });
        network.run_for(SECOND / 10);
        network.isolated = None;
        assert_eq!(finish_requests(&mut network, call), (vec![HOST], Ok(())), "descriptor {index}");
    }
}

#[test]
fn send_the_call_to_the_real_host_once_the_callee_has_refused_it() {
    for real_host in [CALLER, CALLEE] {
        let PromiseGift { mut network, request, call, .. } = give_promise();
        let result = network.obtain_reference(HOST, real_host);
        network.endpoints[HOST].request(request).finish(Ok(create_result(result)));
        // The callee's refusal is lost at first, and its reply reaches the giver.
        network.cut = Some([HOST, CALLEE]);
        network.run_for(SECOND / 10);
        assert!(network.take_request(real_host).is_none());
        network.cut = None;
        assert_eq!(finish_requests(&mut network, call), (vec![real_host], Ok(())));
        network.endpoints.iter_mut().for_each(|endpoint| endpoint.audit().unwrap());
    }
}

#[test]
fn continue_the_gift_of_a_promise_behind_a_refused_call() {
    for real_host in [HOST, CALLER] {
        let PromiseGift { mut network, request, call, .. } = give_promise();
        let gift = network.endpoints[CALLEE].0.tables.calls[call].reference;
        let [_, last_call] = [MAX_HOST_MESSAGE_BYTES + 1, 1].map(|length| {
            network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![0; length])).unwrap().0
        });
        network.run_for(SECOND / 10);
        let result = network.obtain_reference(HOST, real_host);
        network.endpoints[HOST].request(request).finish(Ok(create_result(result)));
        let expected_hosts = vec![real_host; if real_host == HOST { 2 } else { 3 }];
        assert_eq!(finish_requests(&mut network, last_call), (expected_hosts, Ok(())));
    }
}

#[test]
fn report_the_shutdown_of_a_host_that_refuses_calls_on_the_gift_of_a_promise() {
    let PromiseGift { mut network, request, call, .. } = give_promise();
    let gift = network.endpoints[CALLEE].0.tables.calls[call].reference;
    network.endpoints[HOST].start_shutdown();
    let [_, last_call] =
        [(); 2].map(|()| network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![1])).unwrap().0);
    network.run_for(SECOND / 10);
    let (_, child) = network.endpoints[HOST].create_object(Default::default());
    network.endpoints[HOST].request(request).finish(Ok(create_result(child)));
    let error = finish_requests(&mut network, last_call).1.unwrap_err();
    let is_expected = |reason: &RejectReason| *reason != RejectReason::BrokenReference(ReferenceError::CallDropped);
    assert!(matches!(&error, CallError::NotExecuted(reason) if is_expected(reason)), "{error:?}");
}
