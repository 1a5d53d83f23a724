//! The host's side of a call.

use std::time::Duration;

use tercet_check::{CallId, Event};
use tercet_proto::{OutgoingMessage, RejectReason, Request, RequestError, RequestId};

use super::gift::set_recipient;
use super::message::{Role, create_message, find_description, record_large_payload};
use super::reference::bind_uri_reference;
use super::{Application, Task};
use crate::content::compute_digest;
use crate::ledger::Operation;
use crate::simulation::World;

pub struct Handler {
    call: CallId,
    caller: usize,
    reply: OutgoingMessage,
    /// The number of calls of [`Application::resume_handler`] that precede the reply.
    pending_step_count: usize,
}

impl Application {
    pub(super) fn handle_request(&mut self, world: &mut World, request: Request) {
        if !world.random.draw_bool(world.scenario.program.deliberate_failure) {
            return self.start_handler(world, request);
        }
        let call = find_description(world, &request.message.payload).call;
        world.timeline.write_trace(self.node, format_args!("{call} is refused"));
        world.ledger.refused_calls.insert(call);
        world.ledger.permit_failure(Operation::Call(call));
        world.ledger.permit_failure(Operation::Start(call));
        request.message.references.into_iter().for_each(|id| self.endpoint.reference(id).release());
        request.message.streams.into_iter().for_each(|id| self.endpoint.stream(id).close());
        let caller = world.scenario.find_node(request.caller);
        world.ledger.overloading_callers.extend(caller.filter(|_| request.is_refusable));
        let error = match request.is_refusable {
            true => RequestError::Overloaded { delay: Duration::from_millis(20) },
            false => RequestError::InvalidArguments(String::new()),
        };
        self.endpoint.request(request.id).finish(Err(error));
    }

    /// Notes a refusal. The checker needs no help with a call that is dropped at its deadline.
    pub(super) fn record_dropped_call(&self, world: &mut World, payload: &[u8], length: usize, reason: &RejectReason) {
        let call = (!payload.is_empty()).then(|| find_description(world, payload).call);
        world.timeline.write_trace(self.node, format_args!("drops {call:?}"));
        let is_copy = call.is_some_and(|call| world.ledger.replayable_runs.contains(&call));
        if !matches!(reason, RejectReason::Expired { .. }) {
            world.ledger.refused_calls.extend(call.filter(|_| !is_copy));
            world.ledger.refused_lengths.extend(call.is_none().then_some(length));
        }
    }

    fn start_handler(&mut self, world: &mut World, request: Request) {
        let (description, program) = (find_description(world, &request.message.payload), world.scenario.program);
        let call = description.call;
        assert!(!world.ledger.failed_references.contains(&call.reference), "{call} starts through a failed reference");
        for earlier in world.ledger.prerequisites.get(&call).into_iter().flatten() {
            assert!(world.ledger.started_calls.contains(earlier), "{call} starts without its prerequisite {earlier}");
        }
        world.ledger.started_calls.insert(call);
        let object = *self.shared.borrow().objects.get(&request.object).expect("no call starts on a released object");
        let caller = world.scenario.find_node(request.caller);
        // An application error leaves the pipelined reference without a target.
        let mut pipelined_reference = description.pipelined_reference;
        if let Some(name) = pipelined_reference.take_if(|_| world.random.draw_bool(program.deliberate_failure)) {
            world.ledger.permit_failure(Operation::Handoff(name));
            self.endpoint.request(request.id).fail_pipeline();
        }
        let reply = create_message(world, call, pipelined_reference, true);
        bind_uri_reference(world, call.reference, object);
        let (digest, reply_digest) = (compute_digest(&request.message.payload), Some(compute_digest(&reply.payload)));
        world.record_event(self.node, Event::Run { call, object, digest, reply_digest });

        world.record_progress(call);
        if !world.ledger.confirmed_calls.contains_key(&call) {
            world.ledger.replayable_runs.insert(call);
        }
        let is_slow = world.random.draw_bool(program.slow_handler);
        let awaits_streams = world.random.draw_bool(0.8);
        let stream_count = if awaits_streams { request.message.streams.len() } else { 0 };
        let pending_step_count = 1 + usize::from(is_slow) + stream_count;
        let caller = caller.expect("the caller is a simulated node");
        self.handlers.insert(request.id, Handler { call, caller, reply, pending_step_count });
        if is_slow {
            self.schedule_task(world, program.max_handler_duration, Task::ResumeHandler(request.id));
        }
        self.receive_attachments(
            world,
            request.message,
            Role::Arguments { handler: awaits_streams.then_some(request.id) },
        );
        self.resume_handler(world, request.id);
        match self.handlers.contains_key(&request.id) {
            true if world.random.draw_bool(program.concurrent_handler) => {
                self.endpoint.request(request.id).unblock_queue()
            }
            true => self.endpoint.request(request.id).mark_started(),
            false => {}
        }
    }

    /// Completes one step of a handler, and replies after the last one.
    pub(super) fn resume_handler(&mut self, world: &mut World, id: RequestId) {
        let mut handler = self.handlers.remove(&id).expect("a handler with pending steps is running");
        handler.pending_step_count -= 1;
        if handler.pending_step_count > 0 {
            self.handlers.insert(id, handler);
        } else if world.random.draw_bool(world.scenario.program.deliberate_failure) {
            world.timeline.write_trace(self.node, format_args!("{} panics", handler.call));
            world.ledger.permit_failure(Operation::Call(handler.call));
            self.endpoint.request(id).finish(Err(RequestError::HandlerPanicked("simulated panic".to_owned())));
        } else {
            self.send_reply(world, id, handler);
        }
    }

    fn send_reply(&mut self, world: &mut World, id: RequestId, Handler { call, caller, mut reply, .. }: Handler) {
        let mut temporary_index = None;
        if let Some(name) = find_description(world, &reply.payload).pipelined_reference {
            if self.references.is_empty() || world.random.draw_bool(0.4) {
                temporary_index = Some(self.create_object(world).0);
            }
            let index = temporary_index.unwrap_or_else(|| self.choose_reference(world));
            let result = self.references[index];
            if world.ledger.list_causes(Operation::Handoff(result.name)).contains(&Operation::Handoff(name)) {
                // The promise resolves to a gift of itself. Without a `Give`, the checker requires that it never works.
                world.ledger.permit_failure(Operation::Handoff(name));
                reply.references.push(result.id.into());
            } else {
                reply.references.push(self.create_gift(world, index, name));
                set_recipient(world, name, caller);
            }
        }
        self.add_attachments(world, &mut reply, world.scenario.program.gift / 3.0);
        // A returned reference inherits the restrictions of the reference that was called.
        for name in find_description(world, &reply.payload).references {
            world.ledger.add_dependency(Operation::Handoff(name), Operation::Handoff(call.reference));
        }
        world.timeline.write_trace(self.node, format_args!("{} returns {} bytes", call, reply.payload.len()));
        record_large_payload(world, call, &reply.payload);
        world.record_progress(call);
        let streams = reply.streams.clone();
        self.endpoint.request(id).finish(Ok(reply));
        if let Some(index) = temporary_index {
            self.release_reference(world, index);
        }
        self.start_streams(world, &streams);
    }
}
