//! Handlers that reserve memory for their results, and sessions that wait for the pool of outgoing bytes.

use super::*;
use crate::config::{KIB, MIB};
use crate::memory::{Category, MemoryAccount};

const SECOND: Duration = Duration::from_secs(1);

/// The concurrent handlers of `HOST`. Each reserves `result_bytes`, and is polled again only after an event.
struct Handlers {
    network: Network,
    result_bytes: usize,
    waiting: Vec<RequestId>,
    /// The handlers that have returned their results without a reservation.
    unreserved_count: usize,
    peak_bytes: usize,
}

impl Handlers {
    fn new(host_config: Config, result_bytes: usize) -> Self {
        let network = Network::with_configs([Config::default(), Config::default(), host_config]);
        Self { network, result_bytes, waiting: Vec::new(), unreserved_count: 0, peak_bytes: 0 }
    }

    fn start_calls(&mut self, caller: usize, reference: ReferenceId, count: usize) -> Vec<CallId> {
        let mut start_call = || self.network.endpoints[caller].reference(reference).start_call(create_call(vec![0]));
        Vec::from_iter((0..count).map(|_| start_call().unwrap().0))
    }

    fn run_for(&mut self, duration: Duration, is_concurrent: bool) {
        let end = self.network.now + duration;
        while self.network.now < end {
            let mut ids = Vec::from_iter(self.network.requests[HOST].drain(..).map(|request| request.id));
            for &id in ids.iter().filter(|_| is_concurrent) {
                self.network.endpoints[HOST].request(id).unblock_queue();
            }
            for event in self.network.take_events(HOST) {
                ids.extend(
                    self.waiting.extract_if(.., |&mut id| matches!(event, Event::ReservationChanged(own) if own == id)),
                );
            }
            ids.into_iter().for_each(|id| self.poll_handler(id));
            self.network.run_for(SECOND / 100);
            self.peak_bytes = self.peak_bytes.max(self.network.endpoints[HOST].statistics().buffered_bytes);
            self.network.endpoints[HOST].audit().unwrap();
        }
    }

    fn poll_handler(&mut self, id: RequestId) {
        let mut request = self.network.endpoints[HOST].request(id);
        let Poll::Ready(reservation) = request.poll_result_reservation(self.result_bytes, true) else {
            return self.waiting.push(id);
        };
        self.unreserved_count += usize::from(reservation.is_err());
        assert!(reservation.is_err() || request.poll_reply_capacity().is_ready(), "a reserved handler was suspended");
        request.finish(Ok(create_call(vec![0; self.result_bytes]).message));
    }

    fn count_results(&self, calls: &[CallId]) -> usize {
        calls.iter().filter(|&&call| self.network.find_outcome(call) == Some(Ok(()))).count()
    }

    fn create_other_account(&self, byte_count: usize) -> MemoryAccount {
        let mut account = MemoryAccount::new(&self.network.endpoints[HOST].0.tables.node.quota);
        account.set(Category::SendStreams, byte_count);
        account
    }
}

#[test]
fn keep_the_reserved_results_of_a_suspect_caller_when_memory_is_short() {
    for is_concurrent in [false, true] {
        let config =
            Config { max_buffered_bytes_per_peer: MIB / 4, max_buffered_bytes: 3 * MIB / 4, ..Config::default() };
        let mut handlers = Handlers::new(config, 100 * KIB);
        let reference = handlers.network.obtain_reference(CALLER, HOST);
        let calls = handlers.start_calls(CALLER, reference, 20);
        handlers.network.run_for(SECOND / 10);
        handlers.network.isolated = Some(CALLER);
        handlers.run_for(6 * SECOND, is_concurrent);
        handlers.network.isolated = None;
        handlers.run_for(5 * SECOND, is_concurrent);
        assert_eq!((handlers.count_results(&calls), handlers.unreserved_count), (20, 0));
        assert!(handlers.peak_bytes < MIB / 2, "peak_bytes={}", handlers.peak_bytes);
    }
}

#[test]
fn keep_the_reserved_results_of_all_sessions_within_the_limit() {
    let mut handlers = Handlers::new(Config { max_buffered_bytes: MIB, ..Config::default() }, 700 * KIB);
    let references = [CALLER, CALLEE].map(|caller| (caller, handlers.network.obtain_reference(caller, HOST)));
    let calls = references.map(|(caller, reference)| handlers.start_calls(caller, reference, 3));
    handlers.network.run_for(SECOND / 10);
    handlers.network.isolated = Some(HOST);
    handlers.run_for(SECOND, true);
    handlers.network.isolated = None;
    handlers.run_for(5 * SECOND, true);
    assert_eq!((handlers.count_results(&calls[0]), handlers.waiting.len(), handlers.unreserved_count), (3, 0, 0));
    assert!((700 * KIB..=MIB).contains(&handlers.peak_bytes), "peak_bytes={}", handlers.peak_bytes);
}

fn serve_a_healthy_caller_beside_reserved_results(is_port_closed: bool) {
    let mut handlers = Handlers::new(Config { max_buffered_bytes: MIB, ..Config::default() }, 700 * KIB);
    let references = [CALLER, CALLEE].map(|caller| handlers.network.obtain_reference(caller, HOST));
    handlers.start_calls(CALLER, references[0], 1);
    handlers.network.run_for(SECOND / 10);
    (handlers.network.isolated, handlers.network.rejected) = (Some(CALLER), is_port_closed.then_some(CALLER));
    handlers.run_for(SECOND, true);
    handlers.start_calls(CALLEE, references[1], 1);
    handlers.run_for(10 * SECOND, true);
    assert!(handlers.waiting.is_empty(), "the silent caller keeps the memory");
}

#[test]
fn discard_the_reserved_results_of_a_caller_whose_port_is_closed() {
    serve_a_healthy_caller_beside_reserved_results(true);
}

#[test]
fn serve_a_healthy_caller_beside_the_reserved_results_of_a_paused_one() {
    serve_a_healthy_caller_beside_reserved_results(false);
}

#[test]
fn discard_only_the_reserved_results_whose_memory_a_healthy_caller_needs() {
    let mut handlers = Handlers::new(Config { max_buffered_bytes: 4 * MIB, ..Config::default() }, 400 * KIB);
    let references = [CALLER, CALLEE].map(|caller| handlers.network.obtain_reference(caller, HOST));
    let paused_calls = handlers.start_calls(CALLER, references[0], 20);
    handlers.network.run_for(SECOND / 10);
    handlers.network.isolated = Some(CALLER);
    handlers.run_for(4 * SECOND, true);
    let _other_account = handlers.create_other_account(7 * MIB / 4);
    handlers.start_calls(CALLEE, references[1], 1);
    handlers.run_for(SECOND / 2, true);
    let is_answered = |event: &Event| matches!(event, Event::CallEnded { result: Ok(_), .. });
    assert!(handlers.network.take_events(CALLEE).iter().all(|event| !is_answered(event)));
    handlers.run_for(2 * SECOND, true);
    assert!(handlers.network.take_events(CALLEE).iter().any(is_answered));
    handlers.network.isolated = None;
    handlers.run_for(5 * SECOND, true);
    let result_count = handlers.count_results(&paused_calls);
    assert!((18..20).contains(&result_count) && handlers.unreserved_count == 0, "result_count={result_count}");
}

#[test]
fn reserve_scarce_memory_for_a_suspect_caller_only_if_it_has_a_detached_call() {
    for is_detached in [false, true] {
        let mut handlers = Handlers::new(Config { max_buffered_bytes: 8 * MIB, ..Config::default() }, 700 * KIB);
        let reference = handlers.network.obtain_reference(CALLER, HOST);
        let calls = handlers.start_calls(CALLER, reference, 2);
        if is_detached {
            handlers.network.endpoints[CALLER].call(calls[1]).detach();
        }
        handlers.network.run_for(SECOND / 10);
        handlers.network.isolated = Some(CALLER);
        // Its unacknowledged result makes the caller suspect.
        let first_id = handlers.network.requests[HOST].pop_front().unwrap().id;
        handlers.poll_handler(first_id);
        handlers.network.run_for(4 * SECOND);
        let _other_account = handlers.create_other_account(4 * MIB);
        handlers.run_for(2 * SECOND, true);
        assert_eq!(handlers.waiting.len(), usize::from(!is_detached));
        handlers.network.isolated = None;
        handlers.run_for(5 * SECOND, true);
        assert_eq!((handlers.count_results(&calls[..1]), handlers.waiting.len(), handlers.unreserved_count), (1, 0, 0));
    }
}

#[test]
fn refuse_a_reservation_that_can_never_fit_or_may_not_wait() {
    let mut handlers = Handlers::new(Config { max_buffered_bytes: 8 * MIB, ..Config::default() }, 0);
    let reference = handlers.network.obtain_reference(CALLER, HOST);
    handlers.start_calls(CALLER, reference, 1);
    handlers.network.run_for(SECOND);
    let other_account = handlers.create_other_account(8 * MIB);
    let id = handlers.network.requests[HOST][0].id;
    let mut reserve = |byte_count, may_wait| {
        let poll = handlers.network.endpoints[HOST].request(id).poll_result_reservation(byte_count, may_wait);
        poll.map_err(|error| error.limit)
    };
    assert_eq!(reserve(usize::MAX, true), Poll::Ready(Err(Limit::MessageBytes)));
    assert_eq!(reserve(8 * MIB, true), Poll::Ready(Err(Limit::BufferedBytes)));
    assert_eq!(reserve(MIB, true), Poll::Pending);
    assert_eq!(reserve(MIB, false), Poll::Ready(Err(Limit::BufferedBytes)));
    drop(other_account);
    assert_eq!([MIB, 2 * MIB, MIB].map(|byte_count| reserve(byte_count, false)), [Poll::Ready(Ok(())); 3]);
    handlers.network.run_for(SECOND);
    assert_eq!(handlers.network.endpoints[HOST].statistics().buffered_bytes / MIB, 2);
    handlers.network.answer_requests(HOST);
    handlers.network.run_for(SECOND);
    assert_eq!(handlers.network.endpoints[HOST].statistics().buffered_bytes, 0);
}

#[test]
fn open_a_gift_and_run_a_detached_call_behind_the_reservations_of_a_silent_caller() {
    for is_gift in [true, false] {
        let mut handlers =
            Handlers::new(Config { max_buffered_bytes_per_peer: MIB / 4, ..Config::default() }, 100 * KIB);
        let references = [(); 2].map(|()| handlers.network.obtain_reference(CALLER, HOST));
        // The results of the first reference fill the session's share while the first call of the second one runs.
        handlers.start_calls(CALLER, references[0], 5);
        handlers.start_calls(CALLER, references[1], 5);
        if is_gift {
            let certificate = handlers.network.issue_certificate(references[1]);
            let gift = handlers.network.endpoints[CALLEE].redeem(certificate);
            handlers.start_calls(CALLEE, gift, 1);
        } else {
            let call = handlers.start_calls(CALLER, references[1], 1)[0];
            handlers.network.endpoints[CALLER].call(call).detach();
        }
        handlers.network.run_for(SECOND / 10);
        handlers.network.isolated = Some(CALLER);
        let blocking_request = handlers.network.requests[HOST].pop_back().unwrap();
        handlers.run_for(SECOND / 2, false);
        handlers.poll_handler(blocking_request.id);
        assert_eq!(handlers.waiting, [blocking_request.id]);
        handlers.run_for(if is_gift { 3 * SECOND } else { 20 * SECOND }, false);
        assert_eq!(handlers.network.endpoints[HOST].statistics().counters.calls_handled, 3 + 6, "is_gift={is_gift}");
    }
}

#[test]
fn start_the_next_call_of_a_throttled_session_as_soon_as_the_node_has_memory() {
    let mut handlers = Handlers::new(Config { max_buffered_bytes: 8 * MIB, ..Config::default() }, 0);
    let reference = handlers.network.obtain_reference(CALLER, HOST);
    handlers.start_calls(CALLER, reference, 2);
    let other_account = handlers.create_other_account(8 * MIB);
    let network = &mut handlers.network;
    network.run_for(SECOND / 10);
    network.isolated = Some(CALLER);
    let request = network.requests[HOST].pop_front().unwrap();
    network.endpoints[HOST].request(request.id).finish(Ok(create_call(vec![0; MIB]).message));
    network.run_for(SECOND / 4);
    assert!(network.requests[HOST].is_empty());
    drop(other_account);
    (0..2).for_each(|_| network.poll_endpoint(HOST));
    assert_eq!(network.requests[HOST].len(), 1);
}

/// Starts a call of `CALLER` that keeps a reservation of all of its session's share.
fn reserve_share(handlers: &mut Handlers) -> RequestId {
    let (network, byte_count) = (&mut handlers.network, MIB);
    let reference = network.obtain_reference(CALLER, HOST);
    network.start_call(reference, OutgoingCall { timeout: Some(Duration::MAX), ..OutgoingCall::default() });
    let request = network.take_request(HOST).unwrap();
    assert_eq!(network.endpoints[HOST].request(request.id).poll_result_reservation(byte_count, true), Ok(()).into());
    request.id
}

#[test]
fn start_the_detached_call_of_a_killed_caller_behind_calls_that_wait_for_reservations() {
    let mut handlers = Handlers::new(Config { max_buffered_bytes_per_peer: MIB, ..Config::default() }, KIB);
    reserve_share(&mut handlers);
    let reference = handlers.network.obtain_reference(CALLER, HOST);
    let calls = handlers.start_calls(CALLER, reference, 3);
    handlers.network.endpoints[CALLER].call(calls[2]).detach();
    handlers.run_for(SECOND, false);
    handlers.network.rejected = Some(CALLER);
    handlers.run_for(20 * SECOND, false);
    assert_eq!(handlers.network.endpoints[HOST].statistics().counters.calls_handled, 4);
}

#[test]
fn delay_a_gift_only_briefly_for_the_other_reservations_of_its_giver() {
    let mut handlers = Handlers::new(Config { max_buffered_bytes_per_peer: MIB, ..Config::default() }, KIB);
    reserve_share(&mut handlers);
    let reference = handlers.network.obtain_reference(CALLER, HOST);
    let calls = handlers.start_calls(CALLER, reference, 2);
    let certificate = handlers.network.issue_certificate(reference);
    handlers.network.endpoints[CALLEE].redeem(certificate);
    handlers.run_for(3 * SECOND, false);
    assert_eq!((handlers.count_results(&calls), handlers.unreserved_count), (2, 0));
}

#[test]
fn discard_the_medium_results_of_a_killed_caller_for_another_reservation() {
    let mut handlers = Handlers::new(Config { max_buffered_bytes: 16 * MIB, ..Config::default() }, 60 * KIB);
    let references = [CALLER, CALLEE].map(|caller| handlers.network.obtain_reference(caller, HOST));
    handlers.start_calls(CALLER, references[0], 50);
    let mut requests = Vec::new();
    while let Some(request) = handlers.network.take_request(HOST) {
        let mut handle = handlers.network.endpoints[HOST].request(request.id);
        handle.unblock_queue();
        assert_eq!(handle.poll_result_reservation(60 * KIB, true), Poll::Ready(Ok(())));
        requests.push(request.id);
    }
    let _other_account = handlers.create_other_account(8 * MIB);
    handlers.network.rejected = Some(CALLER);
    requests.into_iter().for_each(|id| handlers.poll_handler(id));
    handlers.result_bytes = 4 * MIB;
    handlers.start_calls(CALLEE, references[1], 1);
    handlers.run_for(10 * SECOND, true);
    assert_eq!((handlers.waiting.len(), handlers.unreserved_count), (0, 0));
}

#[test]
fn report_the_waits_for_the_limits_of_a_session_as_admission() {
    for max_concurrent_calls_per_peer in [1, 2] {
        let config = Config { max_buffered_bytes_per_peer: MIB, max_concurrent_calls_per_peer, ..Config::default() };
        let mut handlers = Handlers::new(config, KIB);
        let blocker = reserve_share(&mut handlers);
        let reference = handlers.network.obtain_reference(CALLER, HOST);
        handlers.start_calls(CALLER, reference, 1);
        handlers.run_for(2 * SECOND, false);
        handlers.network.endpoints[HOST].request(blocker).finish(Err(RequestError::UnknownMethod));
        handlers.run_for(SECOND, false);
        let timings = handlers.network.events[CALLER].iter().find_map(|event| match event {
            Event::CallEnded { result: Ok(_), timings, .. } => Some(timings),
            _ => None,
        });
        assert!(timings.unwrap().get(TimingPhase::Admission) > 3 * SECOND / 2, "{timings:?}");
    }
}
