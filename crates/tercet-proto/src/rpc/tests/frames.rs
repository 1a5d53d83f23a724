//! Frames that no correct peer of this release sends.

use super::*;
use crate::rpc::frame::{CallUpdate, Frame, encode_with_prefix};
use crate::rpc::message::{Descriptor, MAX_INLINE_BYTES, MAX_WORMHOLES};

#[test]
fn ignore_a_reply_to_a_call_on_an_unresolved_promise() {
    let mut network = Network::new(&Config::default());
    let (result, (promise, request)) = (network.obtain_reference(CALLEE, HOST), network.create_promise());
    let caller = &mut network.endpoints[CALLER];
    let expected =
        [1, 2, 3].map(|byte| (caller.reference(promise).start_call(create_call(vec![byte])).unwrap().0, vec![byte]));
    network.run_for(Duration::ZERO);

    let reference = network.find_route(promise).number;
    let call = CallName { reference, position: Position(0) };
    let reply = ImportFrame::Reply { call, resolves_promise: false, message: create_message(0), report: None };
    network.send_frame(CALLEE, request.id.session, &reply);
    network.endpoints[CALLEE]
        .request(request.id)
        .finish(Ok(OutgoingMessage { references: vec![result.into()], ..Default::default() }));
    while let Some(Request { id, message, .. }) = network.take_request(HOST) {
        let echo = OutgoingMessage { payload: message.payload, ..OutgoingMessage::default() };
        network.endpoints[HOST].request(id).finish(Ok(echo));
    }
    let results = network.take_events(CALLER).into_iter().filter_map(|event| match event {
        Event::CallEnded { call, result: Ok(message), .. } if message.references.is_empty() => {
            Some((call, message.payload))
        }
        _ => None,
    });
    assert_eq!(results.collect::<Vec<_>>(), expected);
}

#[test]
fn refuse_a_stream_on_an_unresolved_promise() {
    let mut network = Network::new(&Config::default());
    let (promise, request) = network.create_promise();
    let route = network.find_route(promise);
    network.send_frame(CALLER, route.session, &create_call_frame(route.number, 1));
    network.run_for(Duration::ZERO);

    let callee = &mut network.endpoints[CALLEE];
    let revoker = callee.create_revoker();
    let gift = Gift { revokers: vec![revoker], ..callee.create_object(Default::default()).1.into() };
    callee.request(request.id).finish(Ok(OutgoingMessage { references: vec![gift], ..Default::default() }));
    network.run_for(Duration::ZERO);
    network.endpoints[CALLEE].revoke(revoker);
    network.run_for(Duration::ZERO);
    assert_eq!(network.endpoints[CALLEE].statistics().stream_count, 0, "a stream outlives the revocation");
}

#[test]
fn refuse_all_streams_of_a_message_in_one_frame() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let session = network.find_route(reference).session;
    let bytes_before = network.endpoints[HOST].statistics().counters.bytes_sent;
    network.send_frame(CALLER, session, &create_call_frame(ReferenceNumber(100), MAX_ATTACHMENTS));
    network.run_for(Duration::from_secs(1));
    let answer_bytes = network.endpoints[HOST].statistics().counters.bytes_sent - bytes_before;
    assert!(answer_bytes < 200, "a call frame of 16 bytes caused {answer_bytes} bytes");
}

#[test]
fn reject_a_certificate_with_an_oversized_wormhole() {
    let mut network = Network::new(&Config { max_wormhole_bytes: 65_536, ..Config::default() });
    let reference = network.obtain_reference(CALLER, HOST);
    network.endpoints[CALLER].reference(reference).start_call(create_call(vec![0; 65_510])).unwrap();
    let mut certificate = network.issue_certificate(reference);
    assert!(certificate.wormhole.len() > 65_536);
    assert!(Certificate::from_bytes(&certificate.to_bytes()).is_ok());
    certificate.wormhole.extend([0; 100]);
    assert!(Certificate::from_bytes(&certificate.to_bytes()).is_err());
}

fn create_frame_with_references(reference: ReferenceNumber, references: Vec<Descriptor>) -> CallFrame<'static> {
    let ExportFrame::Call(frame) = create_call_frame(reference, 0) else { unreachable!() };
    CallFrame { message: Message { references, ..create_message(0) }, ..frame }
}

fn create_long_error() -> Descriptor {
    Descriptor::Broken(ReferenceError::Session(SessionError::ProtocolViolation("x".repeat(10_000))))
}

#[test]
fn skip_unknown_frames_and_trailing_fields() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let route = network.find_route(reference);
    for tag in [0, 15, 31, 200, 255] {
        network.send_frame(CALLER, route.session, &[tag; 40]);
    }
    let (call, mut extended_call) = (create_call_frame(route.number, 0).encode_to_vec(), [7; 100]);
    extended_call[..call.len()].copy_from_slice(&call);
    network.send_frame(CALLER, route.session, &extended_call);
    assert!(network.take_request(HOST).is_some());
}

#[test]
fn charge_the_error_text_of_queued_calls() {
    let config = Config { max_buffered_bytes_per_peer: 256 << 10, ..Config::default() };
    let mut network = Network::new(&config);
    let reference = network.obtain_reference(CALLER, HOST);
    let route = network.find_route(reference);
    for _ in 0..50 {
        let frame = create_frame_with_references(route.number, (0..10).map(|_| create_long_error()).collect());
        network.send_frame(CALLER, route.session, &ExportFrame::Call(frame));
        network.run_for(Duration::from_millis(100));
    }
    let text_bytes = network.endpoints[HOST].statistics().held_reference_count * wire::MAX_TEXT_BYTES;
    assert!((100 << 10..config.max_buffered_bytes_per_peer).contains(&text_bytes), "the host keeps {text_bytes} bytes");
}

#[test]
fn accept_the_largest_frames_that_a_node_can_send() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let mut certificate = network.issue_certificate(reference);
    certificate.claims.grant = Grant::new().methods(["m"; 224]).lifetime(Duration::MAX);
    certificate.claims.revokers = vec![super::super::ids::RevokerId(u64::MAX); RevokerId::MAX_DEPTH];
    let create_certificate = |wormhole_bytes| {
        let certificate = Box::new(Certificate { wormhole: vec![0; wormhole_bytes], ..certificate.clone() });
        Descriptor::Certificate { certificate, lazy_since: None }
    };
    for create_other in [&create_long_error as &dyn Fn() -> Descriptor, &|| create_certificate(0)] {
        let create_descriptor = |index| if index < MAX_WORMHOLES { create_certificate(65_562) } else { create_other() };
        let mut frame =
            create_frame_with_references(ReferenceNumber(2), (0..MAX_ATTACHMENTS).map(create_descriptor).collect());
        (frame.metadata, frame.message.payload) = (&[0; 8192], Payload::Inline(&[0; MAX_INLINE_BYTES]));
        let mut bytes = Vec::new();
        encode_with_prefix(&ExportFrame::Call(frame), &mut bytes);
        assert!(matches!(Frame::decode_with_prefix(&mut &bytes[..]), Ok(Some(Frame::Export(_)))));
    }
}

#[test]
fn forget_a_revocation_with_an_unlimited_expiry_after_its_session() {
    let config = Config::default();
    let mut network = Network::new(&config);
    let reference = network.obtain_reference(CALLER, HOST);
    let frame = ExportFrame::Revoke {
        revoker: network.endpoints[CALLER].create_revoker(),
        last_expiry: Time::MAX,
        serials: Default::default(),
    };
    network.send_frame(CALLER, network.find_route(reference).session, &frame);
    for (isolated, expected_count) in [(None, 1), (Some(CALLER), 0)] {
        network.isolated = isolated;
        network.run_for(2 * (config.lease_duration + config.certificate_ttl));
        assert_eq!(network.endpoints[HOST].statistics().certificate_record_count, expected_count);
    }
}

#[test]
fn fail_only_the_reference_of_an_unknown_descriptor() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let route = network.find_route(reference);
    let descriptors = vec![Descriptor::Unknown, Descriptor::Broken(ReferenceError::Revoked)];
    let frame = ExportFrame::Call(create_frame_with_references(route.number, descriptors));
    network.send_frame(CALLER, route.session, &frame);
    let references = network.take_request(HOST).unwrap().message.references;
    let errors: Vec<_> = references.iter().map(|&id| network.endpoints[HOST].0.tables.references[id].error()).collect();
    let is_expected = matches!(
        errors[..],
        [Some(ReferenceError::Session(SessionError::ProtocolViolation(_))), Some(ReferenceError::Revoked)]
    );
    assert!(is_expected, "{errors:?}");
}

#[test]
fn break_only_the_reference_of_an_unknown_call_update() {
    let mut network = Network::new(&Config::default());
    let references = [(); 2].map(|()| network.obtain_reference(CALLER, HOST));
    let route = network.find_route(references[0]);
    let call = CallName { reference: route.number, position: Position(0) };
    network.send_frame(CALLER, route.session, &ExportFrame::UpdateCall { call, update: CallUpdate::Unknown });
    network.take_events(CALLER);
    let is_broken = references.map(|id| network.endpoints[CALLER].0.tables.references[id].error().is_some());
    assert_eq!(is_broken, [true, false]);
}

#[test]
fn report_the_release_and_the_features_of_a_peer() {
    let masked = Config { masked_features: Features::all(), ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), masked]);
    for (host, expected_features) in [(CALLEE, Features::all()), (HOST, Features::empty())] {
        let reference = network.obtain_reference(CALLER, host);
        let (session, host_id) = (network.find_route(reference).session, network.endpoints[host].0.tables.node.id);
        let features = network.endpoints[CALLER].0.with_session(session, |session| session.context.link.get_features());
        assert_eq!(features, Some(expected_features));
        let peer = network.endpoints[CALLER].list_peers().into_iter().find(|peer| peer.node_id == host_id).unwrap();
        assert_eq!((peer.release.as_str(), peer.features), (env!("CARGO_PKG_VERSION"), expected_features.list_names()));
    }
}
