//! The caller's side of a call.

use std::time::Duration;

use tercet_check::{Event, Outcome, ReferenceId};
use tercet_proto::{CallError, CallId, IncomingMessage, OutgoingCall};

use super::message::{Role, create_message, find_description, record_large_payload};
use super::reference::Origin;
use super::{Application, Task};
use crate::content::{compute_digest, convert_outcome};
use crate::ledger::{Detail, Operation, to_gift_id};
use crate::scenario::Profile;
use crate::simulation::World;

/// The methods differ only in the grants that allow them.
pub const METHODS: [&str; 3] = ["read", "write", "delete"];
/// The longest transfer of a large payload, with 40% loss.
const MAX_PAYLOAD_DURATION: Duration = Duration::from_secs(15);
/// More pending calls can exceed the `max_buffered_bytes_per_peer` of [`Profile::LargeReplies`].
const MAX_CALLS_WITHIN_SMALL_LIMIT: usize = 64;

impl Application {
    pub fn call_each_reference(&mut self, world: &mut World) {
        (0..self.references.len()).for_each(|index| self.start_call(world, index));
    }

    pub(super) fn start_random_call(&mut self, world: &mut World) {
        let index = self.choose_reference(world);
        if world.random.draw_bool(world.scenario.program.flood) {
            self.floods.insert(self.references[index].id, world.random.draw_integer(20..=120));
            self.resume_flood(world, self.references[index].id);
        } else {
            self.start_call(world, index);
        }
    }

    pub(super) fn resume_flood(&mut self, world: &mut World, id: tercet_proto::ReferenceId) {
        let Some(call_count) = self.floods.remove(&id) else { return };
        let index = self.references.iter().position(|held| held.id == id).expect("a release ends the flood");
        for remaining_count in (1..=call_count).rev() {
            if self.endpoint.poll_capacity(id).is_pending() {
                self.floods.insert(id, remaining_count);
                return;
            }
            self.start_call(world, index);
        }
    }

    pub(super) fn end_call(&mut self, world: &mut World, id: CallId, result: Result<IncomingMessage, CallError>) {
        let call = self.calls.remove(&id).expect("a call ends once");
        let detached_deadline = self.detached_calls.remove(&call);
        assert_bounded_stall(world, call, detached_deadline.is_some());
        if result.is_ok() {
            world.record_progress(call);
        } else if detached_deadline.is_some() && world.ledger.refused_calls.contains(&call) {
            // No later call or gift may run without a detached call that the host has refused.
            world.ledger.permit_failure(Operation::Handoff(call.reference));
        } else if detached_deadline.is_some_and(|deadline| deadline <= world.timeline.now) {
            // A detached call that expires breaks its reference.
            world.ledger.permit_failure(Operation::Hold(call.reference));
        }
        if result.as_ref().is_ok_and(|message| message.payload.is_empty()) {
            assert!(detached_deadline.is_some(), "the result of {call} has no payload");
            return world.record_event(self.node, Event::End { call, outcome: Outcome::Unknown });
        }
        self.record_end(world, call, result.as_ref());
        if let Ok(mut message) = result {
            if let Some(target) = self.references.iter().find(|held| held.name == call.reference) {
                self.update_reference(world, target.id);
            }
            let settlement = world.ledger.complete_event(Detail::Confirmation(call.reference));
            if let Some(Event::Settle { confirmed, .. }) = settlement {
                *confirmed = true;
            }
            if find_description(world, &message.payload).pipelined_reference.is_some() {
                // This is a second handle of the pipelined reference.
                self.endpoint.release_reference(message.references.remove(0));
            }
            self.receive_attachments(world, message, Role::Result);
        }
    }

    pub(super) fn detach_call(&mut self, id: CallId, deadline: Duration) {
        self.detached_calls.extend(self.calls.get(&id).map(|&call| (call, deadline)));
        self.endpoint.detach_call(id);
    }

    pub(super) fn shorten_timeout(&mut self, world: &mut World, id: CallId) {
        if let Some(&call) = self.calls.get(&id) {
            world.ledger.permit_failure(Operation::Start(call));
            world.record_event(self.node, Event::Shorten { call, remaining_us: 0 });
        }
        self.endpoint.set_call_timeout(id, world.random.draw_delay(Duration::from_millis(500)));
    }

    fn start_call(&mut self, world: &mut World, index: usize) {
        let (target, program) = (self.references[index], world.scenario.program);
        let name = tercet_check::CallId { reference: target.name, position: target.call_count };
        self.references[index].call_count += 1;
        let pipelined_name =
            world.random.draw_bool(program.pipelining).then(|| ReferenceId(world.ledger.allocate_id()));
        let call = self.create_call(world, name, pipelined_name);
        self.recent_reference = Some(target.name);
        world.record_progress(name);
        if let Some(host) = self.find_host(world, target.id).filter(|_| target.is_confirmed()) {
            world.ledger.confirmed_calls.insert(name, [self.node, host]);
        }

        let (streams, has_default_timeout) = (call.message.streams.clone(), call.timeout.is_none());
        let result = self.endpoint.start_call(target.id, call);
        self.release_adopted_references();
        let (id, pipelined_id) = match result {
            Ok(ids) => ids,
            Err(reason) => {
                if world.scenario.profile == Profile::LargeReplies && self.calls.len() > MAX_CALLS_WITHIN_SMALL_LIMIT {
                    world.ledger.permit_failure(Operation::Call(name));
                }
                streams.into_iter().for_each(|stream| self.close_stream(world, stream));
                return self.record_end(world, name, Err(&CallError::NotExecuted(reason)));
            }
        };
        self.calls.insert(id, name);
        if let Some(reference) = pipelined_name {
            world.record_event(self.node, Event::Pipeline { gift: to_gift_id(reference), reference, call: name });
            world.ledger.add_dependency(Operation::Handoff(reference), Operation::Call(name));
            self.insert_reference(world, pipelined_id.expect("returns_reference is set"), reference, Origin::Promise);
        }
        // The driver can run between a method and the first use of its call.
        let is_preempted = world.random.draw_bool(0.5);
        if world.random.draw_bool(program.deliberate_failure) {
            world.ledger.permit_failure(Operation::Call(name));
            let task = world.random.choose_item([Task::CancelCall(id), Task::ShortenTimeout(id)]);
            self.schedule_task(world, 4 * world.scenario.network.max_latency, task);
        } else if has_default_timeout && pipelined_name.is_none() && world.random.draw_bool(program.detachment) {
            let deadline = world.timeline.now + world.scenario.timeouts().call_timeout;
            match is_preempted {
                true => {
                    self.schedule_task(world, 4 * world.scenario.network.max_latency, Task::DetachCall(id, deadline))
                }
                false => self.detach_call(id, deadline),
            }
        } else if is_preempted {
            self.schedule_task(world, 4 * world.scenario.network.max_latency, Task::AwaitCall(id));
        } else {
            self.endpoint.commit_call(id);
        }
        self.start_streams(world, &streams);
    }

    /// Builds a call, and records it after its gifts, since a fence excludes the call that carries the gift.
    fn create_call(
        &mut self,
        world: &mut World,
        call: tercet_check::CallId,
        pipelined: Option<ReferenceId>,
    ) -> OutgoingCall {
        let mut message = create_message(world, call, pipelined, false);
        self.add_attachments(world, &mut message, world.scenario.program.gift);
        let method_index = world.random.draw_integer(0..=METHODS.len() - 1);
        let timeout = world.random.draw_bool(world.scenario.program.deliberate_failure).then(|| {
            world.ledger.permit_failure(Operation::Call(call));
            world.ledger.permit_failure(Operation::Start(call));
            world.random.draw_delay(Duration::from_millis(500))
        });
        world.timeline.write_trace(self.node, format_args!("{call} has {} bytes", message.payload.len()));
        let effective_timeout = timeout.unwrap_or(world.scenario.timeouts().call_timeout);
        let event = Event::Send {
            call,
            method: method_index as u8,
            digest: compute_digest(&message.payload),
            deadline_ms: world.scenario.to_bound_ms(effective_timeout),
            streaming: !message.streams.is_empty(),
        };
        world.record_event(self.node, event);
        world.ledger.mark_incomplete(self.node, Detail::LargePayload(call));
        record_large_payload(world, call, &message.payload);
        let remaining_us = world.scenario.scale_to_fastest_clock(effective_timeout).as_micros() as u64;
        world.record_event(self.node, Event::Shorten { call, remaining_us });
        let method = METHODS[method_index].into();
        OutgoingCall { method, message, timeout, returns_reference: pipelined.is_some(), ..OutgoingCall::default() }
    }

    fn record_end(&self, world: &mut World, call: tercet_check::CallId, result: Result<&IncomingMessage, &CallError>) {
        let outcome = convert_outcome(result.map(|message| compute_digest(&message.payload)));
        world.record_event(self.node, Event::End { call, outcome });
        self.record_outcome(world, Operation::Call(call), result.map(|_| ()));
    }
}

/// A transfer postpones its call's timeout, so the history checker cannot bound such a call. This counts from the last
/// progress on the reference. That of a large payload is invisible, but it stops and resumes only around faults.
fn assert_bounded_stall(world: &World, call: tercet_check::CallId, is_detached: bool) {
    let (now, scenario) = (world.timeline.now, &world.scenario);
    let fault_times = world.ledger.fault_times.iter().copied().filter(|&time| time <= now);
    let stall = now - fault_times.fold(world.ledger.progress_times[&call.reference], Duration::max);
    // Nobody awaits a detached call, so it is kept for as long as its session can recover.
    let retention = if is_detached { scenario.timeouts().lease_duration } else { Duration::ZERO };
    let bound = scenario.scale_to_slowest_clock(scenario.timeouts().call_timeout + retention + MAX_PAYLOAD_DURATION);
    assert!(stall <= bound, "{call} ended after {stall:?} without progress; its bound is {bound:?}");
}
