//! The caller's side of a call.

use std::time::Duration;

use tercet_check::{Event, Outcome, ReferenceId};
use tercet_proto::{CallError, CallId, IncomingMessage, OutgoingCall, Prerequisite, RejectReason};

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
/// Below the slack of the history checker.
const MAX_PREEMPTION: Duration = Duration::from_millis(400);

/// What a program does with its `Call`. The driver can run before each step.
#[derive(Clone, Copy, Debug)]
pub enum CallUse {
    Await,
    Cancel,
    ShortenTimeout,
    Detach { deadline: Duration },
    Drop { deadline: Duration },
}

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
            if self.endpoint.reference(id).poll_capacity().is_pending() {
                self.floods.insert(id, remaining_count);
                return;
            }
            self.start_call(world, index);
        }
    }

    pub(super) fn end_call(&mut self, world: &mut World, id: CallId, result: Result<IncomingMessage, CallError>) {
        let call = self.calls.remove(&id).expect("a call ends once");
        let detached_deadline = self.detached_calls.remove(&call);
        assert_bounded_stall(world, self.node, call, detached_deadline.is_some());
        if let Err(CallError::NotExecuted(RejectReason::Throttled { .. })) = result {
            let was_refused = world.ledger.overloading_callers.contains(&self.node);
            assert!(was_refused, "{call} is throttled, but no call of its node was refused as `Overloaded`");
            assert!(detached_deadline.is_none(), "{call} is throttled, although it is detached");
            // The process can crash before its program has read the error.
            world.timeline.write_trace(self.node, format_args!("{call} is throttled"));
            world.ledger.refused_calls.insert(call);
            world.ledger.permit_failure(Operation::Call(call));
            world.ledger.permit_failure(Operation::Start(call));
        } else if let Err(CallError::NotExecuted(RejectReason::PrerequisiteDropped)) = result {
            world.ledger.refused_calls.insert(call);
        } else if result.is_ok() {
            world.record_progress(call);
        } else if detached_deadline.is_some() && world.ledger.refused_calls.contains(&call) {
            // No later call or gift may run without a detached call that the host has refused.
            world.ledger.permit_failure(Operation::Handoff(call.reference));
        } else if detached_deadline.is_some_and(|deadline| deadline <= world.timeline.now) {
            // A detached call that expires breaks its reference.
            world.ledger.permit_failure(Operation::Hold(call.reference));
        }
        if let Err(error) = &result {
            if let Some(unread_error) = self.unpolled_calls.get_mut(&id) {
                return *unread_error = Some(error.clone());
            }
            self.endpoint.call(id).mark_error_read();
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
                self.endpoint.reference(message.references.remove(0)).release();
            }
            self.receive_attachments(world, message, Role::Result);
        }
    }

    /// Applies the program's next step to a call, which may have ended.
    pub(super) fn use_call(&mut self, world: &mut World, id: CallId, call: tercet_check::CallId, call_use: CallUse) {
        let unpolled_call = self.unpolled_calls.remove(&id);
        let (is_unpolled, unread_error) = (unpolled_call.is_some(), unpolled_call.flatten());
        let is_pending = self.calls.contains_key(&id);
        match call_use {
            CallUse::Await => self.endpoint.call(id).mark_awaited(),
            CallUse::Cancel => {
                self.endpoint.call(id).cancel();
                self.handle_ready_events(world);
            }
            CallUse::ShortenTimeout => {
                if is_pending {
                    world.ledger.permit_failure(Operation::Start(call));
                    world.record_event(self.node, Event::Shorten { call, remaining_us: 0 });
                }
                self.endpoint.call(id).set_timeout(world.random.draw_delay(Duration::from_millis(500)));
            }
            _ if !is_pending && unread_error.is_none() => {}
            CallUse::Detach { .. } if self.endpoint.call(id).take_refusal().is_some() => {}
            CallUse::Detach { deadline } | CallUse::Drop { deadline } => {
                let is_strict = is_unpolled && matches!(call_use, CallUse::Detach { .. });
                world.record_event(self.node, if is_strict { Event::Detach { call } } else { Event::Abandon { call } });
                self.detached_calls.extend(is_pending.then_some((call, deadline)));
                world.ledger.detached_calls.push(call);
                self.endpoint.call(id).detach();
                if unread_error.is_some() && deadline <= world.timeline.now {
                    world.ledger.permit_failure(Operation::Handoff(call.reference));
                } else if unread_error.is_some() {
                    world.ledger.add_dependency(Operation::Handoff(call.reference), Operation::Call(call));
                }
            }
        }
        if let Some(error) = unread_error {
            self.endpoint.call(id).mark_error_read();
            self.record_end(world, call, Err(&error));
        }
    }

    pub(super) fn end_refusal(
        &mut self,
        world: &mut World,
        (target, refusal): (tercet_proto::ReferenceId, tercet_proto::Refusal),
        call: tercet_check::CallId,
    ) {
        let is_read = world.random.draw_bool(0.7);
        if !is_read {
            world.record_event(self.node, Event::Abandon { call });
            world.ledger.permit_failure(Operation::Handoff(call.reference));
        }
        self.endpoint.reference(target).end_refusal(refusal, is_read);
        self.record_end(world, call, Err(&CallError::NotExecuted(RejectReason::Refused(String::new()))));
    }

    fn start_call(&mut self, world: &mut World, index: usize) {
        let (target, program) = (self.references[index], world.scenario.program);
        let name = tercet_check::CallId { reference: target.name, position: target.call_count };
        self.references[index].call_count += 1;
        let pipelined_name =
            world.random.draw_bool(program.pipelining).then(|| ReferenceId(world.ledger.allocate_id()));
        let prerequisites = self.select_prerequisites(world, target.id, name);
        let is_detachable = prerequisites.is_empty() && pipelined_name.is_none();
        let call = OutgoingCall { prerequisites, ..self.create_call(world, name, pipelined_name) };
        self.recent_reference = Some(target.name);
        world.record_progress(name);
        if let Some(host) = self.find_host(world, target.id).filter(|_| target.is_confirmed()) {
            world.ledger.confirmed_calls.insert(name, [self.node, host]);
        }

        let (streams, has_default_timeout) = (call.message.streams.clone(), call.timeout.is_none());
        if world.random.draw_bool(program.deliberate_failure) {
            call.message.lent_gifts.into_iter().for_each(|(_, gift)| self.endpoint.release_gift(gift));
            streams.into_iter().for_each(|stream| self.close_stream(world, stream));
            let refusal = self.endpoint.reference(target.id).start_refusal();
            world.ledger.refused_calls.insert(name);
            world.ledger.permit_failure(Operation::Call(name));
            world.ledger.permit_failure(Operation::Start(name));
            return self.schedule_task(world, compute_preemption(world), Task::EndRefusal((target.id, refusal), name));
        }
        let result = self.endpoint.reference(target.id).start_call(call);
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
            world.ledger.add_dependency(Operation::Handoff(reference), Operation::Handoff(name.reference));
            self.insert_reference(world, pipelined_id.expect("returns_reference is set"), reference, Origin::Promise);
            let prerequisites = self.prerequisites.entry(target.id).or_default();
            prerequisites.drain(..prerequisites.len().saturating_sub(1));
            prerequisites.extend(self.endpoint.call(id).create_prerequisite().map(|own| (name, own)));
        }
        self.unpolled_calls.insert(id, None);
        let deadline = world.timeline.now + world.scenario.timeouts().call_timeout;
        let last_use = if world.random.draw_bool(program.deliberate_failure) {
            world.ledger.permit_failure(Operation::Call(name));
            world.random.choose_item([CallUse::Cancel, CallUse::ShortenTimeout])
        } else if has_default_timeout && is_detachable && world.random.draw_bool(program.detachment) {
            world.random.choose_item([CallUse::Detach { deadline }, CallUse::Drop { deadline }])
        } else {
            CallUse::Await
        };
        if world.random.draw_bool(0.3) {
            self.use_call(world, id, name, CallUse::Await);
        }
        if matches!(last_use, CallUse::Cancel) || world.random.draw_bool(0.6) {
            self.schedule_task(world, compute_preemption(world), Task::UseCall(id, name, last_use));
        } else {
            self.use_call(world, id, name, last_use);
        }
        self.start_streams(world, &streams);
    }

    /// Every third call depends on the last two pipelined calls of its reference.
    fn select_prerequisites(
        &self,
        world: &mut World,
        target: tercet_proto::ReferenceId,
        call: tercet_check::CallId,
    ) -> Vec<Prerequisite> {
        let selected = self.prerequisites.get(&target).filter(|_| call.position % 3 == 1);
        let (earlier_calls, prerequisites): (Vec<_>, _) = selected.into_iter().flatten().cloned().unzip();
        for &earlier in &earlier_calls {
            world.ledger.add_dependency(Operation::Call(call), Operation::Start(earlier));
            world.ledger.add_dependency(Operation::Start(call), Operation::Start(earlier));
        }
        world.ledger.prerequisites.insert(call, earlier_calls);
        prerequisites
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
        world.ledger.methods.insert(call, method_index);
        world.ledger.payload_lengths.insert(call, message.payload.len());
        let timeout = world.random.draw_bool(world.scenario.program.deliberate_failure).then(|| {
            world.ledger.permit_failure(Operation::Call(call));
            world.ledger.permit_failure(Operation::Start(call));
            world.random.draw_delay(Duration::from_millis(500))
        });
        world.timeline.write_trace(self.node, format_args!("{call} has {} bytes", message.payload.len()));
        let effective_timeout = timeout.unwrap_or(world.scenario.timeouts().call_timeout);
        if !message.streams.is_empty() {
            world.ledger.stream_references.insert(call.reference);
        }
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

fn compute_preemption(world: &World) -> Duration {
    (4 * world.scenario.network.max_latency).min(MAX_PREEMPTION)
}

/// A transfer postpones its call's timeout, so the history checker cannot bound such a call. This counts from the last
/// progress on the reference, or from the last of the events that restart a timeout without visible progress.
fn assert_bounded_stall(world: &World, caller: usize, call: tercet_check::CallId, is_detached: bool) {
    let (now, scenario) = (world.timeline.now, &world.scenario);
    let restart_times = list_restart_times(world, caller, call).into_iter().filter(|&time| time <= now);
    let stall = now - restart_times.fold(world.ledger.progress_times[&call.reference], Duration::max);
    // Nobody awaits a detached call, so it is kept for as long as its session can recover.
    let retention = if is_detached { scenario.timeouts().lease_duration } else { Duration::ZERO };
    let bound = scenario.scale_to_slowest_clock(scenario.timeouts().call_timeout + retention + MAX_PAYLOAD_DURATION);
    assert!(stall <= bound, "{call} ended after {stall:?} without progress; its bound is {bound:?}");
}

/// Returns when a transfer of `call` may have resumed.
fn list_restart_times(world: &World, caller: usize, call: tercet_check::CallId) -> Vec<Duration> {
    let World { ledger, network, .. } = world;
    let has_large_payload = ledger.large_payload_references.contains(&call.reference);
    // The host of an unconfirmed reference is unknown.
    let is_party = |node: &usize| ledger.confirmed_calls.get(&call).is_none_or(|nodes| nodes.contains(node));
    let mut times = ledger.fault_times.clone();
    if has_large_payload || ledger.stream_references.contains(&call.reference) {
        // A replay through a partition can deliver bytes, or a report that the transfer is queued. It also ends the peer's
        // suspicion, which then counts as a wait for a transfer that was queued.
        let crossings =
            network.block_crossings.iter().filter(|(_, nodes)| nodes.contains(&caller) && nodes.iter().all(is_party));
        times.extend(crossings.map(|&(time, _)| time));
    }
    if has_large_payload {
        // A payload exceeds the credit of an unconfirmed reference, and can then wait for its receiver's memory.
        times.extend(ledger.confirmation_times.get(&call.reference));
        times.extend(ledger.payload_admission_times.iter().filter(|(node, _)| is_party(node)).map(|(_, time)| time));
    }
    times
}
