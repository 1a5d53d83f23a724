//! Tests that need exact times, or frames that no correct peer sends.

mod backoff;
mod breaks;
mod bulk_calls;
mod cancellation;
mod certificate_groups;
mod closed_ports;
mod deferred_start;
mod drain;
mod expected_failures;
mod frames;
mod gift_sources;
mod host_state;
mod limits;
pub mod links;
mod liveness;
mod lying_giver;
mod memory_waits;
mod order;
mod peer_filters;
mod pipelines;
mod prerequisites;
mod reachability;
mod recalls;
mod replays;
mod reserved_results;
mod restart;
mod restoration;
mod restoration_limits;
mod retention;
mod routes;
mod sessions;
mod stored_frames;
mod successors;
mod suspended_references;
mod throttle;
mod timeouts;
mod wide_messages;
mod wormholes;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::task::Poll;
use std::time::Duration;

pub(super) use self::links::LinkRecorder;
use super::frame::{CallFlags, CallFrame, ExportFrame, ImportFrame, IssuedCertificates};
use super::ids::{CallName, Position, ReferenceNumber, Route};
use super::message::{MAX_ATTACHMENTS, Message, Payload};
use super::tables::Task;
use crate::io::SessionKey;
use crate::packet::ChannelId;
use crate::stream::StreamFrame;
use crate::wire::Wire;
use crate::*;

/// Endpoints that exchange datagrams without loss or delay. The port of each is its index plus one.
struct Network {
    endpoints: [Endpoint; 3],
    /// The events of each endpoint that the test has not taken.
    events: [Vec<Event>; 3],
    requests: [VecDeque<Request>; 3],
    /// An endpoint whose datagrams are lost in both directions.
    isolated: Option<usize>,
    /// An endpoint for which a firewall rejects datagrams and dials. Its own datagrams are lost.
    rejected: Option<usize>,
    /// The time for which each endpoint's clock has been stopped.
    clock_lags: [Duration; 3],
    /// Two endpoints that lose each other's datagrams.
    cut: Option<[usize; 2]>,
    /// An endpoint that receives no datagrams, while its own arrive.
    unreachable: Option<usize>,
    /// Whether the programs read each error as soon as it is reported.
    reads_errors: bool,
    now: Time,
    dial_counts: [usize; 3],
    /// The endpoint to which every name resolves.
    named_endpoint: Option<usize>,
    routes: routes::Routes,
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
            isolated: None,
            rejected: None,
            clock_lags: Default::default(),
            cut: None,
            unreachable: None,
            reads_errors: true,
            now: Time::ZERO,
            dial_counts: [0; 3],
            named_endpoint: None,
            routes: Default::default(),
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

    /// Returns the elapsed time.
    #[track_caller]
    fn run_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.now - start < Duration::from_secs(60), "the condition is still false after 60 s");
            self.run_for(Duration::from_millis(1));
        }
        self.now - start
    }

    fn find_next_deadline(&mut self) -> Option<(Time, usize)> {
        self.endpoints
            .iter_mut()
            .zip(0..)
            .filter_map(|(endpoint, index)| Some((endpoint.poll_timeout()? + self.clock_lags[index], index)))
            .min()
    }

    fn set_time(&mut self, now: Time) {
        self.now = now;
        for (endpoint, lag) in self.endpoints.iter_mut().zip(self.clock_lags) {
            endpoint.set_time(Time::ZERO + (now - (Time::ZERO + lag)));
        }
    }

    fn poll_endpoint(&mut self, index: usize) {
        self.endpoints[index].handle_timeout();
        self.requests[index].extend(std::iter::from_fn(|| self.endpoints[index].poll_request()));
        while let Some(event) = self.endpoints[index].poll_event() {
            if let (Event::CallEnded { call, .. }, true) = (&event, self.reads_errors) {
                self.endpoints[index].call(*call).mark_error_read();
            }
            self.events[index].push(event);
        }
        self.endpoints[index].run_handshakes();
        let mut datagram = Vec::new();
        while let Some(transmit) = self.endpoints[index].poll_datagram(&mut datagram, 1) {
            let destination = usize::from(transmit.destination.port() - 1);
            let is_lost = [Some(index), Some(destination)].contains(&self.isolated)
                || [Some(index), Some(destination)].contains(&self.rejected)
                || self.unreachable == Some(destination)
                || self.routes.is_dead(transmit.destination)
                || [Some([index, destination]), Some([destination, index])].contains(&self.cut);
            let source = self.routes.get_source(index);
            if self.unreachable == Some(destination) {
                self.routes.lost_datagrams.push((source, datagram.clone()));
            }
            if self.rejected == Some(destination) || self.routes.is_rejected(transmit.destination) {
                self.endpoints[index].handle_datagram_error(transmit.destination, DatagramError::PortClosed);
            }
            if let Some(receiver) = self.endpoints.get_mut(destination).filter(|_| !is_lost) {
                receiver.handle_datagram(source, &mut datagram);
                receiver.run_handshakes();
            }
            datagram.clear();
        }
        while let Some(event) = self.endpoints[index].poll_io_event() {
            self.dial_counts[index] += 1;
            self.route_event(index, &event);
            if let (&IoEvent::Resolve { session, .. }, Some(named)) = (&event, self.named_endpoint) {
                self.endpoints[index].handle_resolved(session, vec![create_address(named)]);
            }
            if let IoEvent::Connect { connection, address } = event
                && self.rejected.map(create_address) == Some(address)
            {
                self.endpoints[index].connection(connection).handle_disconnected(true);
            }
        }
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
        self.endpoints[CALLER].0.tables.references[reference].route.unwrap()
    }

    fn send_frame<'a>(&mut self, sender: usize, session: SessionKey, frame: &impl Wire<'a>) {
        self.endpoints[sender].0.update_session(session, |session| session.context.send(frame));
    }

    fn count_queued_calls(&self, host: usize) -> u32 {
        self.endpoints[host].0.sessions.iter().map(|(_, session)| session.exports.usage().queued_count).sum()
    }

    fn publish_object(&mut self, host: usize) -> Uri {
        let (_, reference) = self.endpoints[host].create_object(Default::default());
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

    /// Makes a call on one of `CALLER`'s references.
    fn start_call(&mut self, reference: ReferenceId, call: OutgoingCall) -> CallId {
        self.endpoints[CALLER].reference(reference).start_call(call).unwrap().0
    }

    /// Returns the reported outcome of one of `CALLER`'s calls.
    fn find_outcome(&self, id: CallId) -> Option<Result<(), CallError>> {
        self.events[CALLER].iter().find_map(|event| match event {
            Event::CallEnded { call, result, .. } if *call == id => {
                Some(result.as_ref().map(drop).map_err(Clone::clone))
            }
            _ => None,
        })
    }

    /// Answers the requests of `host` until it has none, and returns them.
    fn answer_requests(&mut self, host: usize) -> Vec<Request> {
        let mut requests = Vec::new();
        while let Some(request) = self.take_request(host) {
            self.endpoints[host].request(request.id).finish(Ok(OutgoingMessage::default()));
            requests.push(request);
        }
        requests
    }

    fn return_new_object(&mut self, host: usize, request: &Request) {
        let (_, object) = self.endpoints[host].create_object(Default::default());
        self.endpoints[host].request(request.id).finish(Ok(create_gift_call(object.into()).message));
    }

    /// Breaks a reference as a handoff's timeout does, which also ends the calls that it has sent.
    fn break_reference(&mut self, holder: usize, reference: ReferenceId) {
        self.endpoints[holder].0.tables.outbox.push(Task::ExpireHandoff(reference));
    }

    /// Drops a call unread that its own node has refused.
    fn discard_refusal(&mut self, holder: usize, reference: ReferenceId) {
        let refusal = self.endpoints[holder].reference(reference).start_refusal();
        self.endpoints[holder].reference(reference).end_refusal(refusal, false);
    }

    /// Makes a call from `CALLER` to `CALLEE`, and returns its pipelined reference and its request.
    fn create_promise(&mut self) -> (ReferenceId, Request) {
        let target = self.obtain_reference(CALLER, CALLEE);
        let call = OutgoingCall { returns_reference: true, ..OutgoingCall::default() };
        let (_, promise) = self.endpoints[CALLER].reference(target).start_call(call).unwrap();
        (promise.unwrap(), self.take_request(CALLEE).unwrap())
    }
}

fn create_call(payload: Vec<u8>) -> OutgoingCall {
    OutgoingCall { message: OutgoingMessage { payload, ..OutgoingMessage::default() }, ..OutgoingCall::default() }
}

fn create_gift_call(gift: Gift) -> OutgoingCall {
    OutgoingCall { message: OutgoingMessage { references: vec![gift], ..Default::default() }, ..Default::default() }
}

fn create_stream_call(caller: &mut Endpoint) -> OutgoingCall {
    let message = OutgoingMessage { streams: vec![caller.create_stream(None)], ..OutgoingMessage::default() };
    OutgoingCall { message, ..OutgoingCall::default() }
}

fn create_message(stream_count: usize) -> Message<'static> {
    Message { references: Vec::new(), stream_count, payload: Payload::Inline(&[]) }
}

fn create_call_frame(reference: ReferenceNumber, stream_count: usize) -> ExportFrame<'static> {
    let (timeout, made_at, message) = (Duration::from_secs(30), Time::ZERO, create_message(stream_count));
    ExportFrame::Call(CallFrame {
        reference,
        method: "",
        timeout,
        made_at,
        promise: None,
        metadata: &[],
        flags: CallFlags::default(),
        message,
        prerequisites: Vec::new(),
    })
}
