//! Tests that need exact times, or frames that no correct peer sends.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::task::Poll;
use std::time::Duration;

use super::frame::{CallFlags, CallFrame, ExportFrame, ImportFrame, IssuedCertificates};
use super::ids::{CallName, Position, ReferenceNumber, Route};
use super::message::{MAX_ATTACHMENTS, Message, Payload};
use crate::stream::StreamFrame;
use crate::transport::{ChannelId, SessionKey};
use crate::wire::Wire;
use crate::*;

/// Endpoints that exchange datagrams without loss or delay. The port of each is its index plus one.
struct Network {
    endpoints: [Endpoint; 3],
    /// The events of each endpoint that the test has not taken.
    events: [Vec<Event>; 3],
    requests: [VecDeque<Request>; 3],
    now: Time,
    dial_counts: [usize; 3],
}

const CALLER: usize = 0;
const CALLEE: usize = 1;
const HOST: usize = 2;

fn create_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], index as u16 + 1).into()
}

impl Network {
    fn new(config: &Config) -> Self {
        Self::with_configs([config; 3].map(Config::clone))
    }

    fn with_configs(configs: [Config; 3]) -> Self {
        let endpoints = std::array::from_fn(|index| {
            let (seed, addresses) = ([index as u8; 32], vec![create_address(index).into()]);
            Endpoint::new(NodeKey::from_bytes(seed), addresses, configs[index].clone(), seed, Time::ZERO).unwrap()
        });
        Self {
            endpoints,
            events: Default::default(),
            requests: Default::default(),
            now: Time::ZERO,
            dial_counts: [0; 3],
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some((deadline, index)) = self.find_next_deadline().filter(|&(deadline, _)| deadline <= end) {
            self.set_time(deadline);
            self.poll_endpoint(index);
        }
        self.set_time(end);
    }

    fn find_next_deadline(&mut self) -> Option<(Time, usize)> {
        self.endpoints.iter_mut().zip(0..).filter_map(|(endpoint, index)| Some((endpoint.poll_timeout()?, index))).min()
    }

    fn set_time(&mut self, now: Time) {
        self.now = now;
        self.endpoints.iter_mut().for_each(|endpoint| endpoint.set_time(now));
    }

    fn poll_endpoint(&mut self, index: usize) {
        self.endpoints[index].handle_timeout();
        self.requests[index].extend(std::iter::from_fn(|| self.endpoints[index].poll_request()));
        self.events[index].extend(std::iter::from_fn(|| self.endpoints[index].poll_event()));
        self.endpoints[index].run_handshakes();
        let mut datagram = Vec::new();
        while let Some(transmit) = self.endpoints[index].poll_datagram(&mut datagram, 1) {
            if let Some(receiver) = self.endpoints.get_mut(usize::from(transmit.destination.port() - 1)) {
                receiver.handle_datagram(create_address(index), &mut datagram);
                receiver.run_handshakes();
            }
            datagram.clear();
        }
        self.dial_counts[index] += std::iter::from_fn(|| self.endpoints[index].poll_io_event()).count();
    }

    fn take_events(&mut self, index: usize) -> Vec<Event> {
        self.run_for(Duration::from_millis(100));
        std::mem::take(&mut self.events[index])
    }

    fn take_request(&mut self, index: usize) -> Option<Request> {
        self.run_for(Duration::from_millis(100));
        self.requests[index].pop_front()
    }

    /// Returns the route of one of `CALLER`'s references.
    fn find_route(&self, reference: ReferenceId) -> Route {
        self.endpoints[CALLER].0.tables.references[reference].route().unwrap()
    }

    fn send_frame<'a>(&mut self, sender: usize, session: SessionKey, frame: &impl Wire<'a>) {
        self.endpoints[sender].0.update_session(session, |session| session.context.send(frame));
    }

    fn publish_object(&mut self, host: usize) -> Uri {
        let (_, reference) = self.endpoints[host].create_object();
        self.endpoints[host].publish("object", reference.into()).unwrap()
    }

    fn obtain_reference(&mut self, holder: usize, host: usize) -> ReferenceId {
        let uri = self.publish_object(host);
        let reference = self.endpoints[holder].connect(&uri);
        self.take_events(holder);
        reference
    }

    /// Issues a certificate from `CALLER` to `CALLEE`.
    fn issue_certificate(&mut self, reference: ReferenceId) -> Certificate {
        let [giver, recipient, _] = &mut self.endpoints;
        match giver.issue_certificate(&reference.into(), recipient.0.tables.node.id) {
            Poll::Ready(result) => result.unwrap(),
            Poll::Pending => panic!("`reference` is not confirmed"),
        }
    }

    /// Makes a call from `CALLER` to `CALLEE`, and returns its pipelined reference and its request.
    fn create_promise(&mut self) -> (ReferenceId, Request) {
        let target = self.obtain_reference(CALLER, CALLEE);
        let call = OutgoingCall { returns_reference: true, ..OutgoingCall::default() };
        let (_, promise) = self.endpoints[CALLER].start_call(target, call).unwrap();
        (promise.unwrap(), self.take_request(CALLEE).unwrap())
    }
}

fn create_call(payload: Vec<u8>) -> OutgoingCall {
    OutgoingCall { message: OutgoingMessage { payload, ..OutgoingMessage::default() }, ..OutgoingCall::default() }
}

fn create_message(stream_count: usize) -> Message<'static> {
    Message { references: Vec::new(), stream_count, payload: Payload::Inline(&[]) }
}

fn create_call_frame(reference: ReferenceNumber, stream_count: usize) -> ExportFrame<'static> {
    let (timeout, elapsed, message) = (Duration::from_secs(30), Duration::ZERO, create_message(stream_count));
    ExportFrame::Call(CallFrame {
        reference,
        method: "",
        timeout,
        elapsed,
        promise: None,
        metadata: &[],
        flags: CallFlags::default(),
        message,
    })
}

#[test]
fn ignore_a_reply_to_a_call_on_an_unresolved_promise() {
    let mut network = Network::new(&Config::default());
    let (result, (promise, request)) = (network.obtain_reference(CALLEE, HOST), network.create_promise());
    let caller = &mut network.endpoints[CALLER];
    let expected = [1, 2, 3].map(|byte| (caller.start_call(promise, create_call(vec![byte])).unwrap().0, vec![byte]));
    network.run_for(Duration::ZERO);

    let reference = network.find_route(promise).number;
    let call = CallName { reference, position: Position(0) };
    let reply = ImportFrame::Reply { call, resolves_promise: false, message: create_message(0) };
    network.send_frame(CALLEE, request.id.session, &reply);
    network.endpoints[CALLEE]
        .finish_request(request.id, Ok(OutgoingMessage { references: vec![result.into()], ..Default::default() }));
    while let Some(Request { id, message, .. }) = network.take_request(HOST) {
        let echo = OutgoingMessage { payload: message.payload, ..OutgoingMessage::default() };
        network.endpoints[HOST].finish_request(id, Ok(echo));
    }
    let results = network.take_events(CALLER).into_iter().filter_map(|event| match event {
        Event::CallEnded { call, result: Ok(message) } if message.references.is_empty() => {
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
    let gift = Gift { revokers: vec![revoker], ..callee.create_object().1.into() };
    callee.finish_request(request.id, Ok(OutgoingMessage { references: vec![gift], ..Default::default() }));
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
    network.endpoints[CALLER].start_call(reference, create_call(vec![0; 65_510])).unwrap();
    let mut certificate = network.issue_certificate(reference);
    assert!(certificate.wormhole.len() > 65_536);
    assert!(Certificate::from_bytes(&certificate.to_bytes()).is_ok());
    certificate.wormhole.extend([0; 100]);
    assert!(Certificate::from_bytes(&certificate.to_bytes()).is_err());
}

#[test]
fn keep_a_confirmed_gift_when_a_shutdown_interrupts_a_later_large_call() {
    check_gift_after_interrupted_call(|network, _| network.endpoints[CALLER].close());
}

#[test]
fn keep_a_confirmed_gift_when_its_giver_aborts_a_later_large_call() {
    check_gift_after_interrupted_call(|network, session| {
        network.send_frame(CALLER, session, &StreamFrame::Abort { channel: ChannelId(1), error: StreamError::Stopped });
    });
}

fn check_gift_after_interrupted_call(interrupt: fn(&mut Network, SessionKey)) {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.endpoints[CALLER].start_call(reference, OutgoingCall::default()).unwrap();
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    let earlier_request = network.take_request(HOST).unwrap();
    assert_eq!(network.endpoints[CALLEE].poll_reference(gift), Poll::Ready(Ok(())));

    let (call, _) = network.endpoints[CALLER].start_call(reference, create_call(vec![0; 8 << 20])).unwrap();
    network.endpoints[CALLER].detach_call(call);
    network.run_for(Duration::ZERO);
    let session = network.find_route(reference).session;
    interrupt(&mut network, session);
    network.run_for(Duration::from_secs(2));
    network.endpoints[HOST].finish_request(earlier_request.id, Ok(OutgoingMessage::default()));
    network.endpoints[CALLEE].start_call(gift, create_call(vec![1])).unwrap();
    assert_eq!(network.take_request(HOST).unwrap().message.payload, [1]);
}

#[test]
fn serve_a_reference_while_others_saturate_a_limit_of_the_session() {
    for config in [
        Config { max_buffered_bytes_per_peer: 256 << 10, ..Config::default() },
        Config { max_concurrent_calls_per_peer: 2, ..Config::default() },
    ] {
        let mut network = Network::with_configs([Config::default(), Config::default(), config.clone()]);
        let [reference, busy_references @ ..] = [(); 9].map(|()| network.obtain_reference(CALLER, HOST));
        for busy_reference in busy_references.repeat(200) {
            network.endpoints[CALLER].start_call(busy_reference, create_call(vec![0; 500])).unwrap();
        }
        network.endpoints[CALLER].start_call(reference, create_call(vec![1; 20_000])).unwrap();
        let has_started = (0..20).any(|_| {
            network.run_for(Duration::from_millis(100));
            std::mem::take(&mut network.requests[HOST]).into_iter().any(|request| {
                network.endpoints[HOST].finish_request(request.id, Ok(OutgoingMessage::default()));
                request.message.payload[0] == 1
            })
        });
        assert!(has_started, "the call starves with {config:?}");
    }
}

#[test]
fn cancel_the_running_and_queued_calls_of_an_ended_session() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    for _ in 0..2 {
        network.endpoints[CALLER].start_call(reference, OutgoingCall::default()).unwrap();
    }
    let running = network.take_request(HOST).filter(|request| !request.is_cancelled).unwrap();
    network.endpoints[HOST].evict(running.caller);
    assert!(matches!(network.take_events(HOST)[..], [Event::RequestCancelled(id)] if id == running.id));
    network.endpoints[HOST].finish_request(running.id, Ok(OutgoingMessage::default()));
    assert!(network.take_request(HOST).unwrap().is_cancelled);
}

#[test]
fn close_an_empty_session_at_the_responder_only_after_two_leases() {
    let config = Config::default();
    let mut network = Network::new(&config);
    let reference = network.obtain_reference(CALLER, HOST);
    // The initiator keeps its own entry, so it renews the session and never closes it.
    let route = network.find_route(reference);
    let release = ExportFrame::Release { reference: route.number, certificates: Default::default() };
    network.send_frame(CALLER, route.session, &release);
    for expected_session_count in [1, 1, 0] {
        network.run_for(config.lease_duration * 3 / 4);
        assert_eq!(network.endpoints[HOST].statistics().session_count, expected_session_count);
    }
}

#[test]
fn retain_a_released_reference_for_at_most_the_hosts_certificate_ttl() {
    let config = Config::default();
    let mut network = Network::new(&config);
    let reference = network.obtain_reference(CALLER, HOST);
    let (route, certificates) =
        (network.find_route(reference), IssuedCertificates { count: 1, last_expiry: Time::MAX });
    network.send_frame(CALLER, route.session, &ExportFrame::Release { reference: route.number, certificates });
    network.endpoints[CALLER].release_reference(reference);
    for expected_retained_count in [1, 0] {
        network.run_for(config.certificate_ttl * 3 / 5);
        assert_eq!(network.endpoints[HOST].statistics().retained_session_count, expected_retained_count);
    }
}

#[test]
fn redeem_a_certificate_while_the_handshake_of_an_invalid_one_is_pending() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let valid = network.issue_certificate(reference);
    let invalid = Certificate { mac: [0; 32], ..valid.clone() };
    let gifts = [invalid, valid].map(|certificate| network.endpoints[CALLEE].redeem(certificate));
    network.run_for(Duration::from_secs(1));
    let results = gifts.map(|gift| network.endpoints[CALLEE].poll_reference(gift));
    assert_eq!(results, [Err(ReferenceError::InvalidCertificate), Ok(())].map(Poll::Ready));
}

#[test]
fn postpone_the_fallback_dial_only_for_one_of_many_recent_gifts() {
    for (gift_count, expects_dial) in [(1, true), (200, false)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let certificate = (0..gift_count).map(|_| network.issue_certificate(reference)).collect::<Vec<_>>().pop();
        let silent_addresses = vec![create_address(9).into()];
        network.endpoints[CALLEE].redeem(Certificate { addresses: silent_addresses, ..certificate.unwrap() });
        network.run_for(Duration::from_millis(300));
        assert_eq!(network.dial_counts[CALLEE] > 0, expects_dial);
        network.run_for(Duration::from_secs(5));
        assert!(network.dial_counts[CALLEE] > 0);
    }
}

#[test]
fn attach_a_wormhole_soon_after_a_large_reply_to_the_host() {
    let mut network = Network::new(&Config::default());
    let target = network.obtain_reference(CALLER, HOST);
    let (mut call, (_, callback)) = (OutgoingCall::default(), network.endpoints[CALLER].create_object());
    call.message.references.push(callback.into());
    network.endpoints[CALLER].start_call(target, call).unwrap();
    let callback = network.take_request(HOST).unwrap().message.references[0];

    network.endpoints[HOST].start_call(callback, OutgoingCall::default()).unwrap();
    network.run_for(Duration::ZERO);
    let request = network.requests[CALLER].pop_front().unwrap();
    network.endpoints[CALLER].finish_request(request.id, Ok(create_call(vec![0; 1200]).message));
    network.run_for(Duration::from_millis(20));

    network.endpoints[CALLER].start_call(target, OutgoingCall::default()).unwrap();
    assert!(!network.issue_certificate(target).wormhole.is_empty());
}
