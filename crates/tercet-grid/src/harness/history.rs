//! Records what happens to one reference, and checks its replies.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tercet::{CallError, ReferenceState, RejectReason};
use tercet_check::{CallId, Event, GiftId, NodeName, ObjectId, Outcome, ReferenceId};

use super::{
    artifact::generate_bytes,
    driver::Driver,
    message::{CallOutcome, Method, ObjectDescriptor, Reply, Request},
    schedule::CallShape,
};
use crate::measure::ObjectEvent;

/// The history of one reference. It outlives the reference until the last call has ended.
pub struct ReferenceHistory {
    pub driver: &'static Driver,
    pub object: ObjectDescriptor,
    id: ReferenceId,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    call_count: u32,
    /// The position and the execution index of the latest reply.
    latest_reply: Option<(u32, u64)>,
    has_failed: bool,
    /// The value of `call_count` when the handoff reported an error. No later call may return a result.
    broken_position: Option<u32>,
}

/// A call that has been recorded as sent.
#[derive(Clone, Copy, Debug)]
pub struct SentCall {
    pub id: CallId,
    reply_bytes: u64,
}

impl ReferenceHistory {
    /// Records a reference that the host returned.
    pub fn acquire(driver: &'static Driver, object: ObjectDescriptor) -> Arc<Self> {
        Self::start(driver, object, |reference| Event::Acquire { reference, object: object.id })
    }

    /// Records the start of the redemption of `gift`.
    pub fn receive(driver: &'static Driver, gift: GiftId, object: ObjectDescriptor) -> Arc<Self> {
        Self::start(driver, object, |reference| Event::Receive { gift, reference })
    }

    fn start(driver: &'static Driver, object: ObjectDescriptor, describe: impl Fn(ReferenceId) -> Event) -> Arc<Self> {
        let id = ReferenceId(driver.allocate_id());
        driver.record(describe(id));
        record_object_event(driver, object, ObjectEvent::Held);
        Arc::new(Self { driver, object, id, state: Mutex::default() })
    }

    /// Records a call, and returns its argument. The caller must submit it before it yields.
    pub fn record_send(&self, method: Method, shape: CallShape, timeout: Duration) -> (SentCall, Request) {
        let mut state = self.state.lock();
        let position = state.call_count;
        state.call_count += 1;
        let request = Request {
            reference: self.id,
            position,
            byte_count: shape.byte_count,
            service_us: shape.service_time.as_micros() as u64,
            data: generate_bytes(self.id.0 ^ u64::from(position).reverse_bits(), shape.request_bytes).into(),
        };
        let (call, streaming) = (request.call(), matches!(method, Method::Get | Method::Put));
        let (digest, deadline_ms) = (request.compute_digest(), timeout.as_millis() as u32);
        self.driver.record(Event::Send { call, method: method as u8, digest, deadline_ms, streaming });
        (SentCall { id: call, reply_bytes: if streaming { 0 } else { shape.byte_count } }, request)
    }

    /// Records the end of `call`. Only a correct result is a success.
    pub fn record_end(&self, call: SentCall, result: Result<&Reply, &CallError>) -> CallOutcome {
        let outcome = match result {
            Ok(reply) => Outcome::Result(reply.compute_digest()),
            Err(CallError::NotExecuted(RejectReason::Expired { .. })) => Outcome::Expired,
            Err(CallError::NotExecuted(RejectReason::Overloaded { .. })) => Outcome::Overloaded,
            Err(CallError::NotExecuted(_)) => Outcome::NotExecuted,
            Err(CallError::OutcomeUnknown(_)) => Outcome::Unknown,
        };
        self.driver.record(Event::End { call: call.id, outcome });
        let Ok(reply) = result.inspect_err(|error| self.log_failure(error)) else {
            return if outcome == Outcome::Unknown { CallOutcome::Unknown } else { CallOutcome::Failure };
        };
        let verdict = self.state.lock().check_reply(call, self.object.id, reply);
        let record_error = |error| self.driver.meter().record_wrong_answer(format!("call {}: {error}", call.id));
        verdict.map_err(record_error).is_ok().into()
    }

    /// Records the end of the handoff `gift`. Returns `confirmed`.
    pub fn record_settle(&self, gift: GiftId, state: ReferenceState, confirmed: bool) -> bool {
        if let ReferenceState::Failed(error) | ReferenceState::Broken(error) = &state {
            self.log_failure(error);
            let mut state = self.state.lock();
            state.broken_position = Some(state.call_count);
        }
        self.driver.record(Event::Settle { gift, confirmed });
        confirmed
    }

    pub fn record_give(&self, recipient: NodeName) -> GiftId {
        let gift = GiftId(self.driver.allocate_id());
        self.driver.record(Event::Give { gift, reference: self.id, recipient });
        gift
    }

    pub fn record_release(&self) {
        self.driver.record(Event::Release { reference: self.id });
        record_object_event(self.driver, self.object, ObjectEvent::Released);
    }

    /// Returns whether the handoff or a call has failed.
    pub fn has_failed(&self) -> bool {
        self.state.lock().has_failed
    }

    /// Returns whether a call has returned a result.
    pub fn has_result(&self) -> bool {
        self.state.lock().latest_reply.is_some()
    }

    /// Logs the cause of the reference's first failure, which the history does not store.
    fn log_failure(&self, error: &dyn std::error::Error) {
        if !std::mem::replace(&mut self.state.lock().has_failed, true) {
            self.driver.log(format_args!("{} to node {} failed: {error}", self.id, self.object.host));
        }
    }
}

/// Records `event` for the `reclaim_s` metric, if `object` is fresh.
pub fn record_object_event(driver: &Driver, object: ObjectDescriptor, event: ObjectEvent) {
    if object.is_fresh {
        driver.meter().record_object(object.id.0, object.host, event);
    }
}

impl State {
    fn check_reply(&mut self, call: SentCall, object: ObjectId, reply: &Reply) -> Result<(), String> {
        let &Reply { reference, position, execution_index, .. } = reply;
        let actual = (CallId { reference, position }, reply.object, reply.data.len() as u64);
        let expected = (call.id, object, call.reply_bytes);
        if actual != expected {
            return Err(format!("the reply's call, object and length are {actual:?}; expected {expected:?}"));
        }
        if let Some(broken_position) = self.broken_position.filter(|&broken_position| position >= broken_position) {
            return Err(format!("it has a result, but its reference broke before position {broken_position}"));
        }
        // Replies of concurrent handlers arrive in any order, but the calls must have started in the order of sending.
        match self.latest_reply.replace((position, execution_index)) {
            Some((other, other_index)) if position.cmp(&other) != execution_index.cmp(&other_index) => {
                Err(format!("its execution index is {execution_index}, but that of position {other} is {other_index}"))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OBJECT: ObjectId = ObjectId(7);

    fn create_exchange(position: u32, execution_index: u64) -> (SentCall, Reply) {
        let reference = ReferenceId(1);
        let reply = Reply { reference, position, object: OBJECT, execution_index, data: "abc".into() };
        (SentCall { id: CallId { reference, position }, reply_bytes: 3 }, reply)
    }

    #[test]
    fn replies_may_arrive_out_of_order_but_calls_may_not_run_out_of_order() {
        let mut state = State::default();
        for (position, execution_index, is_valid) in [(1, 20, true), (0, 10, true), (2, 30, true), (3, 25, false)] {
            let (call, reply) = create_exchange(position, execution_index);
            assert_eq!(state.check_reply(call, OBJECT, &reply).is_ok(), is_valid, "position {position}");
        }
    }

    #[test]
    fn only_calls_made_before_a_reference_broke_may_have_a_result() {
        let mut state = State { broken_position: Some(1), ..State::default() };
        for (position, is_valid) in [(0, true), (1, false)] {
            let (call, reply) = create_exchange(position, position.into());
            assert_eq!(state.check_reply(call, OBJECT, &reply).is_ok(), is_valid, "position {position}");
        }
    }

    #[test]
    fn a_reply_with_another_call_object_or_length_is_wrong() {
        let ((call, reply), (other_call, _)) = (create_exchange(0, 0), create_exchange(1, 1));
        for (call, object) in [(other_call, OBJECT), (call, ObjectId(8)), (SentCall { reply_bytes: 4, ..call }, OBJECT)]
        {
            assert!(State::default().check_reply(call, object, &reply).is_err(), "{call:?} on {object}");
        }
    }
}
