//! The random program that runs on each partition of each node, and records its history.

mod call;
mod gift;
mod handler;
mod message;
mod reference;
mod stream;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use tercet_proto::{
    CallError, CallId, Endpoint, Event, ForeignGift, LocalObjectId, ReferenceId, RequestId, RevokerId, Statistics,
    StreamId,
};

use self::reference::HeldReference;
use crate::ledger::Operation;
use crate::simulation::World;

/// The traffic classes of a process that has any.
pub const CLASS_NAMES: [&str; 2] = ["interactive", "batch"];

/// The number of messages in a run after which the programs make no further calls.
const MAX_MESSAGES: usize = 400;

/// What the partitions of a process share.
#[derive(Default)]
pub struct SharedState {
    objects: BTreeMap<LocalObjectId, tercet_check::ObjectId>,
    /// Gifts that any partition may send, each with the name that it has at its recipient.
    lent_gifts: Vec<(ForeignGift, tercet_check::ReferenceId)>,
}

pub struct Application {
    pub endpoint: Endpoint,
    node: usize,
    remaining_bursts: usize,
    /// Cleared once the run releases everything, since a call of a dead sender can arrive at any time.
    keeps_gifts: bool,
    /// Timers in true time.
    tasks: Vec<(Duration, Task)>,
    shared: Rc<RefCell<SharedState>>,
    references: Vec<HeldReference>,
    /// The most recently used reference. Reusing it makes calls race with gifts.
    recent_reference: Option<tercet_check::ReferenceId>,
    presentations: Vec<gift::Presentation>,
    revokers: BTreeMap<RevokerId, gift::Revoker>,
    calls: BTreeMap<CallId, tercet_check::CallId>,
    /// The calls that the program has not polled yet, each with the error that waits for it.
    unpolled_calls: BTreeMap<CallId, Option<CallError>>,
    /// The deadline of each detached call.
    detached_calls: BTreeMap<tercet_check::CallId, Duration>,
    /// The number of calls that each reference makes once it has capacity.
    floods: BTreeMap<ReferenceId, usize>,
    /// The latest pipelined calls of each reference, on which some later calls depend.
    prerequisites: BTreeMap<ReferenceId, Vec<(tercet_check::CallId, tercet_proto::Prerequisite)>>,
    handlers: BTreeMap<RequestId, handler::Handler>,
    streams: BTreeMap<StreamId, stream::Stream>,
}

#[derive(Clone, Copy, Debug)]
enum Task {
    RunBurst,
    UseCall(CallId, tercet_check::CallId, call::CallUse),
    /// The program reads or drops a call that took no position.
    EndRefusal((ReferenceId, tercet_proto::Refusal), tercet_check::CallId),
    ResumeHandler(RequestId),
    ResumeStream(StreamId),
    RevokeGifts(RevokerId),
}

impl Application {
    pub fn start(world: &mut World, node: usize, mut endpoint: Endpoint, shared: Rc<RefCell<SharedState>>) -> Self {
        endpoint.report_dropped_calls(true);
        Self {
            endpoint,
            node,
            remaining_bursts: world
                .scenario
                .program
                .bursts_per_process
                .div_ceil(world.scenario.nodes[node].partition_count),
            keeps_gifts: true,
            tasks: vec![(world.timeline.now, Task::RunBurst)],
            shared,
            references: Vec::new(),
            recent_reference: None,
            presentations: Vec::new(),
            revokers: BTreeMap::new(),
            calls: BTreeMap::new(),
            unpolled_calls: BTreeMap::new(),
            detached_calls: BTreeMap::new(),
            floods: BTreeMap::new(),
            prerequisites: BTreeMap::new(),
            handlers: BTreeMap::new(),
            streams: BTreeMap::new(),
        }
    }

    pub fn stop_program(&mut self) {
        self.remaining_bursts = 0;
    }

    pub fn is_program_finished(&self) -> bool {
        self.remaining_bursts == 0
    }

    pub fn has_objects(&self) -> bool {
        !self.shared.borrow().objects.is_empty()
    }

    /// Returns whether every operation of this node has ended.
    pub fn is_idle(&self) -> bool {
        self.tasks.is_empty()
            && self.calls.is_empty()
            && self.floods.is_empty()
            && self.handlers.is_empty()
            && self.streams.is_empty()
            && self.revokers.is_empty()
            && self.presentations.is_empty()
            && !self.references.iter().any(HeldReference::is_pending)
            && matches!(self.endpoint.statistics(), Statistics { incoming_call_count: 0, outgoing_call_count: 0, .. })
    }

    pub fn describe_state(&self) -> String {
        let Self { calls, floods, handlers, streams, revokers, presentations, .. } = self;
        let handoffs: Vec<_> = self.references.iter().filter(|reference| reference.is_pending()).collect();
        format!(
            "calls {calls:?}, handlers {:?}, streams {:?}, handoffs {handoffs:?}, revokers {revokers:?}, \
             floods {floods:?}, presentations {presentations:?}, {:?}",
            handlers.keys(),
            streams.keys(),
            self.endpoint.statistics(),
        )
    }

    pub fn next_task_time(&self) -> Option<Duration> {
        self.tasks.iter().map(|(time, _)| *time).min()
    }

    pub fn run_tasks(&mut self, world: &mut World) {
        while let Some(index) = self.tasks.iter().position(|(time, _)| *time <= world.timeline.now) {
            match self.tasks.remove(index).1 {
                Task::RunBurst => self.run_burst(world),
                Task::UseCall(id, call, call_use) => {
                    self.handle_ready_events(world);
                    self.use_call(world, id, call, call_use);
                }
                Task::EndRefusal(target, call) => self.end_refusal(world, target, call),
                Task::ResumeHandler(request) => self.resume_handler(world, request),
                Task::ResumeStream(stream) => self.resume_stream(world, stream),
                Task::RevokeGifts(revoker) => self.revoke_gifts(world, revoker),
            }
        }
    }

    pub fn handle_events(&mut self, world: &mut World) {
        loop {
            if let Some(request) = self.endpoint.poll_request() {
                // The history must show the calls that have ended before the gifts that the handler makes.
                self.handle_ready_events(world);
                self.handle_request(world, request);
            } else if let Some(event) = self.endpoint.poll_event() {
                self.handle_event(world, event);
            } else if !self.endpoint.has_ready_request() {
                return;
            }
        }
    }

    fn handle_ready_events(&mut self, world: &mut World) {
        while let Some(event) = self.endpoint.poll_ready_event() {
            self.handle_event(world, event);
        }
    }

    fn handle_event(&mut self, world: &mut World, event: Event) {
        match event {
            Event::RestoreRequested(_) | Event::LoadExpedited(_) | Event::StateChanged => {
                unreachable!("no endpoint has a state directory")
            }
            Event::CallDropped { payload, length, reason } => {
                self.record_dropped_call(world, &payload, length, &reason)
            }
            Event::CallEnded { call, result, .. } => self.end_call(world, call, result),
            Event::ReferenceChanged(reference) => {
                self.update_reference(world, reference);
                self.update_presentations(world);
                self.resume_flood(world, reference);
            }
            Event::ObjectReleased(key) => {
                let object = self.shared.borrow_mut().objects.remove(&key).expect("an object is released once");
                world.record_event(self.node, tercet_check::Event::Drop { object });
            }
            Event::StreamReady(stream) => self.poll_stream(world, stream),
            Event::HandoffEnded { .. } | Event::StreamEnded { .. } => {
                unreachable!("the application watches no timings")
            }
            Event::Revoked { revoker, result } => self.end_revocation(world, revoker, result),
            Event::RequestCancelled(_)
            | Event::RequestDeadlineChanged(..)
            | Event::RequestResumed(_)
            | Event::ReservationChanged(_) => world.timeline.count_variant("event", &event),
        }
    }

    fn run_burst(&mut self, world: &mut World) {
        let Some(remaining_bursts) = self.remaining_bursts.checked_sub(1) else { return };
        self.redeem_stored_certificates(world);
        for _ in 0..world.random.draw_integer(1..=6) {
            self.run_action(world);
        }
        self.remaining_bursts = remaining_bursts;
        self.schedule_task(world, world.scenario.program.max_burst_interval, Task::RunBurst);
    }

    fn run_action(&mut self, world: &mut World) {
        let program = world.scenario.program;
        if self.references.len() < 2 || world.random.draw_bool(0.06) {
            let node = world.random.draw_integer(0..=world.scenario.nodes.len() - 1);
            if world.scenario.nodes[node].is_dialable && (node != self.node || world.random.draw_bool(0.2)) {
                self.connect_node(world, node);
            } else {
                self.create_object(world);
            }
        } else if world.random.draw_bool(program.release) {
            let index = self.choose_reference(world);
            self.release_reference(world, index);
        } else if world.random.draw_bool(program.explicit_certificate) {
            self.issue_certificate(world);
        } else if world.random.draw_bool(program.explicit_certificate / 2.0) {
            self.present_certificate(world);
        } else if world.scenario.nodes[self.node].partition_count > 1 && world.random.draw_bool(program.gift / 3.0) {
            self.lend_gift(world);
        } else if world.ledger.messages.len() < MAX_MESSAGES {
            self.start_random_call(world);
        }
    }

    fn schedule_task(&mut self, world: &mut World, max_delay: Duration, task: Task) {
        self.tasks.push((world.timeline.now + world.random.draw_delay(max_delay), task));
    }

    fn record_outcome<E: Debug>(&self, world: &mut World, operation: Operation, result: Result<(), E>) {
        world.timeline.write_trace(self.node, format_args!("{operation:?} is {result:?}"));
        let category = match operation {
            Operation::Handoff(_) => "handoff",
            Operation::Hold(_) => "confirmed reference",
            Operation::Revocation(_) => "revocation",
            Operation::Call(_) | Operation::Start(_) => "call",
            Operation::Streams(_) => "stream",
        };
        world.timeline.count_variant(category, &result);
        if let Err(error) = result {
            world.ledger.record_failure(operation, format!("{error:?}"), world.timeline.now);
        }
    }
}
