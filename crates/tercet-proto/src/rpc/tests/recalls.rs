//! Detached calls on a promise whose result a third node hosts, and the calls that follow them at the callee.

use super::pipelines::{detach_pipeline, list_payloads};
use super::*;

const SECOND: Duration = Duration::from_secs(1);
const COMMIT: u8 = 9;

/// `CALLER` has detached a call to `CALLEE`, whose handler runs and will return an object of `HOST`.
struct Pipeline {
    network: Network,
    reference: ReferenceId,
    promise: ReferenceId,
    result: ReferenceId,
    creation: Request,
}

impl Pipeline {
    fn new() -> Self {
        let mut network = Network::new(&Config::default());
        let (reference, result) = (network.obtain_reference(CALLER, CALLEE), network.obtain_reference(CALLEE, HOST));
        let (_, promise) = detach_pipeline(&mut network, reference, None, 0);
        let creation = network.take_request(CALLEE).unwrap();
        Self { network, reference, promise, result, creation }
    }

    /// Detaches two calls on the promise, and then a commit on the callee's object.
    fn detach_calls(&mut self) {
        for (reference, payload) in [(self.promise, 0), (self.promise, 1), (self.reference, COMMIT)] {
            let id = self.network.start_call(reference, create_call(vec![payload]));
            self.network.endpoints[CALLER].call(id).detach();
        }
        self.network.run_for(SECOND / 10);
    }

    fn return_result(&mut self) {
        let message = create_gift_call(self.result.into()).message;
        self.network.endpoints[CALLEE].request(self.creation.id).finish(Ok(message));
    }

    /// Returns the calls that `HOST` and `CALLEE` run within `duration`.
    fn list_calls(&mut self, duration: Duration) -> [Vec<u8>; 2] {
        self.network.run_for(duration);
        self.network.endpoints.iter_mut().for_each(|endpoint| endpoint.audit().unwrap());
        [HOST, CALLEE].map(|host| list_payloads(&mut self.network, host))
    }
}

#[test]
fn run_no_later_call_if_the_caller_ends_before_it_has_sent_its_pipelined_calls_again() {
    let triggers: [fn(&mut Pipeline); 4] = [
        |pipeline| {
            pipeline.detach_calls();
            pipeline.network.isolated = Some(CALLER);
            pipeline.return_result();
        },
        |pipeline| {
            pipeline.detach_calls();
            pipeline.network.endpoints[CALLER].close();
            pipeline.network.run_for(SECOND);
            pipeline.return_result();
        },
        // The calls arrive after the result has left.
        |pipeline| {
            pipeline.network.unreachable = Some(CALLER);
            pipeline.return_result();
            pipeline.detach_calls();
            pipeline.network.isolated = Some(CALLER);
        },
        // The caller has the result, but has not reached its host.
        |pipeline| {
            pipeline.detach_calls();
            pipeline.network.cut = Some([CALLER, HOST]);
            pipeline.return_result();
            pipeline.network.run_for(SECOND);
            pipeline.network.isolated = Some(CALLER);
        },
    ];
    for (index, trigger) in triggers.into_iter().enumerate() {
        let mut pipeline = Pipeline::new();
        trigger(&mut pipeline);
        assert_eq!(pipeline.list_calls(200 * SECOND), [[], []], "index={index}");
        assert_eq!(pipeline.network.count_queued_calls(CALLEE), 0, "index={index}");
    }
}

#[test]
fn run_only_the_calls_before_a_pipelined_one_if_all_are_made_between_two_polls() {
    let mut network = Network::new(&Config::default());
    let (reference, result) = (network.obtain_reference(CALLER, CALLEE), network.obtain_reference(CALLEE, HOST));
    let (_, promise) = detach_pipeline(&mut network, reference, None, 0);
    for (reference, payload) in [(reference, 5), (promise, 0), (promise, 1), (reference, COMMIT)] {
        let id = network.start_call(reference, create_call(vec![payload]));
        network.endpoints[CALLER].call(id).detach();
    }
    let creation = network.take_request(CALLEE).unwrap();
    let mut pipeline = Pipeline { network, reference, promise, result, creation };
    pipeline.network.isolated = Some(CALLER);
    pipeline.return_result();
    assert_eq!(pipeline.list_calls(SECOND), [vec![], vec![5]]);
    assert_eq!(pipeline.list_calls(200 * SECOND), [[], []]);
}

#[test]
fn run_a_later_call_once_the_pipelined_calls_have_arrived_and_before_they_return() {
    let mut pipeline = Pipeline::new();
    pipeline.detach_calls();
    pipeline.return_result();
    assert_eq!(list_payloads(&mut pipeline.network, CALLEE), [COMMIT]);
    pipeline.network.isolated = Some(CALLER);
    assert_eq!(pipeline.list_calls(80 * SECOND)[0], [0, 1]);
}

#[test]
fn run_a_later_call_once_the_handoff_of_the_pipelined_reference_has_failed() {
    let mut pipeline = Pipeline::new();
    pipeline.detach_calls();
    pipeline.network.cut = Some([CALLER, HOST]);
    pipeline.return_result();
    assert_eq!(pipeline.list_calls(15 * SECOND), [vec![], vec![COMMIT]]);
}

#[test]
fn delay_no_confirmed_gift_for_the_pipelined_calls_of_its_giver() {
    let mut pipeline = Pipeline::new();
    pipeline.detach_calls();
    let [giver, _, recipient] = &mut pipeline.network.endpoints;
    let certificate = giver.issue_certificate(&pipeline.reference.into(), recipient.0.tables.node.id);
    let Poll::Ready(Ok(certificate)) = certificate else { panic!("`reference` is not confirmed") };
    let gift = recipient.redeem(certificate);
    recipient.reference(gift).start_call(create_call(vec![COMMIT + 1])).unwrap();
    pipeline.network.run_for(SECOND);
    pipeline.network.isolated = Some(CALLER);
    pipeline.return_result();
    assert_eq!(pipeline.list_calls(SECOND)[1], [COMMIT, COMMIT + 1]);
}

/// K491.
#[test]
#[should_panic(expected = "the commit has run without the write")]
fn run_no_later_call_if_the_caller_ends_with_an_unsent_pipelined_call() {
    let mut pipeline = Pipeline::new();
    for (reference, payload) in [(pipeline.promise, vec![0; 100_000]), (pipeline.reference, vec![COMMIT])] {
        let id = pipeline.network.start_call(reference, create_call(payload));
        pipeline.network.endpoints[CALLER].call(id).detach();
    }
    pipeline.network.run_for(SECOND);
    pipeline.network.isolated = Some(CALLER);
    pipeline.return_result();
    assert_eq!(pipeline.list_calls(80 * SECOND), [[], []], "the commit has run without the write");
}

/// K611.
#[test]
#[should_panic(expected = "the commit has run without the write")]
fn run_no_later_call_if_the_caller_ends_with_a_chain_of_pipelines_to_a_third_node() {
    let mut pipeline = Pipeline::new();
    detach_pipeline(&mut pipeline.network, pipeline.promise, None, 1);
    let id = pipeline.network.start_call(pipeline.reference, create_call(vec![COMMIT]));
    pipeline.network.endpoints[CALLER].call(id).detach();
    pipeline.network.run_for(SECOND);
    pipeline.network.isolated = Some(CALLER);
    pipeline.network.return_new_object(CALLEE, &pipeline.creation);
    pipeline.network.run_for(SECOND);
    let requests = &mut pipeline.network.requests[CALLEE];
    let index = requests.iter().position(|request| request.message.payload.is_empty()).unwrap();
    pipeline.creation = requests.remove(index).unwrap();
    pipeline.return_result();
    assert_eq!(pipeline.list_calls(80 * SECOND), [[], []], "the commit has run without the write");
}

/// K612.
#[test]
#[should_panic(expected = "the handoffs have failed one at a time")]
fn wait_for_one_handoff_timeout_behind_several_pipelines_to_an_unreachable_third_node() {
    let mut pipeline = Pipeline::new();
    let id = pipeline.network.start_call(pipeline.promise, create_call(vec![0]));
    pipeline.network.endpoints[CALLER].call(id).detach();
    for _ in 0..3 {
        detach_pipeline(&mut pipeline.network, pipeline.reference, None, 1);
    }
    let id = pipeline.network.start_call(pipeline.reference, create_call(vec![COMMIT]));
    pipeline.network.endpoints[CALLER].call(id).detach();
    pipeline.network.run_for(SECOND);
    pipeline.network.cut = Some([CALLER, HOST]);
    let start = pipeline.network.now;
    while pipeline.creation.message.payload.is_empty() {
        pipeline.return_result();
        pipeline.network.run_until(|network| !network.requests[CALLEE].is_empty());
        pipeline.creation = pipeline.network.take_request(CALLEE).unwrap();
    }
    let wait = pipeline.network.now - start;
    assert!(wait < 2 * Config::default().handoff_timeout, "the handoffs have failed one at a time: wait={wait:?}");
}
