//! Outgoing calls.

use std::fmt;
use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{self, Poll, Waker, ready};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_proto::{CallId, Endpoint, MethodName, OutgoingCall};

use crate::payload::{Encoded, Received};
use crate::telemetry::Observation;
use crate::{CallError, Node, Pipeline, Reference, ReferenceError, RejectReason, Remote, UnknownReason};

/// A call in progress. Await it for the result.
///
/// The call took its position in the order of its reference when the method was called. Dropping a `Call` discards the
/// outcome, but does not retract or cancel the call.
///
/// ```
/// # tercet::__doctest!(|node, counter| {
/// let first = counter.add(1);
/// counter.add(10).detach()?;
/// let third = counter.add(100).timeout(std::time::Duration::from_secs(5));
/// assert_eq!((third.await?, first.await?), (111, 1));
/// # });
/// ```
#[must_use = "await the call, or use `detach` to learn whether it was refused"]
pub struct Call<T> {
    inner: UntypedCall,
    result_type: PhantomData<fn() -> T>,
}

impl<T> Call<T> {
    pub(crate) fn start(
        target: &Reference,
        method: MethodName,
        arguments: &impl Serialize,
        returns_reference: bool,
    ) -> Self {
        Self {
            inner: UntypedCall::start(target, method, Encoded::new(arguments), returns_reference),
            result_type: PhantomData,
        }
    }

    /// Replaces [`Config::call_timeout`](crate::Config::call_timeout) for this call. For a call with streams, it limits
    /// the time without progress.
    ///
    /// A call that times out ends as [`CallError::OutcomeUnknown`], and may still run.
    pub fn timeout(self, timeout: Duration) -> Self {
        self.inner.update_call(|endpoint, id| endpoint.set_call_timeout(id, timeout));
        self
    }

    /// Lets the call proceed without waiting for its outcome.
    ///
    /// # Errors
    ///
    /// Returns [`CallError::NotExecuted`] if the call was refused at once and has no position in the order, for example
    /// because the reference is broken or its queue is full. See [`Remote::writable`].
    pub fn detach(mut self) -> Result<(), CallError> {
        self.inner.refusal.take().map_or(Ok(()), |reason| Err(CallError::NotExecuted(*reason)))
    }

    /// Signals the handler through its [`Context`](crate::Context), and stops waiting for it.
    ///
    /// Unless it has already ended, the call ends as [`CallError::OutcomeUnknown`].
    pub fn cancel(&self) {
        self.inner.update_call(Endpoint::cancel_call);
    }

    pub(crate) fn pipelined_reference(&self) -> Reference {
        let UntypedCall { node, pipelined, .. } = &self.inner;
        pipelined.clone().unwrap_or_else(|| Reference::new_broken(node, ReferenceError::PipelineFailed))
    }
}

impl<T: Pipeline> Call<T> {
    /// Returns the reference that this call will return, which can be called and passed on at once.
    ///
    /// If the call is not executed or returns no reference, calls on the pipelined reference end as
    /// [`CallError::NotExecuted`]. If its outcome is unknown, theirs can be too.
    ///
    /// ```
    /// # tercet::__doctest!(|node, counter| {
    /// let copy = counter.fork().pipeline();
    /// assert_eq!(copy.add(5).await?, 5); // One round trip for both calls.
    /// # });
    /// ```
    pub fn pipeline(&self) -> T::Target {
        T::Target::from_reference(self.pipelined_reference())
    }
}

impl<T: DeserializeOwned> Future for Call<T> {
    type Output = Result<T, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut task::Context<'_>) -> Poll<Self::Output> {
        let result = ready!(self.inner.poll_reply(context.waker())).and_then(|reply| {
            reply.decode().map_err(|message| CallError::OutcomeUnknown(UnknownReason::InvalidResult(message)))
        });
        if let Some(observation) = self.inner.observation.take() {
            observation.finish_call(result.as_ref().err());
        }
        Poll::Ready(result)
    }
}

impl<T> fmt::Debug for Call<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Call").field("refusal", &self.inner.refusal).finish_non_exhaustive()
    }
}

/// The part of a [`Call`] that is compiled once for all result types.
struct UntypedCall {
    node: Node,
    /// `None` for a refused call.
    id: Option<CallId>,
    /// The index in the [`CallTable`], until the outcome is taken.
    slot_index: Option<usize>,
    refusal: Option<Box<RejectReason>>,
    pipelined: Option<Reference>,
    observation: Option<Box<Observation>>,
}

impl UntypedCall {
    fn start(
        target: &Reference,
        method: MethodName,
        arguments: Result<Encoded, String>,
        returns_reference: bool,
    ) -> Self {
        let node = target.node();
        let observation = Observation::start_call(node, &method);
        let trace = observation.as_ref().and_then(|observation| observation.encode_trace_context());
        let arguments =
            arguments.and_then(|arguments| arguments.check_holder(node)).map_err(RejectReason::InvalidArguments);
        let mut attachments = None;
        let started = arguments.and_then(|arguments| {
            node.shared().update(|state| {
                let message;
                (message, attachments) = arguments.into_message(&mut state.endpoint);
                let call = OutgoingCall { method, message, returns_reference, trace, ..OutgoingCall::default() };
                let (id, pipelined) = state.endpoint.start_call(target.id(), call)?;
                Ok((id, state.waiters.calls.insert(id), pipelined))
            })
        });
        if let Some(attachments) = attachments {
            attachments.start_streams(node.shared());
        }

        let mut call =
            Self { node: node.clone(), id: None, slot_index: None, refusal: None, pipelined: None, observation };
        match started {
            Ok((id, slot_index, pipelined)) => {
                (call.id, call.slot_index) = (Some(id), Some(slot_index));
                call.pipelined = pipelined.map(|id| Reference::new(node, id));
            }
            Err(reason) => call.refusal = Some(Box::new(reason)),
        }
        call
    }

    fn poll_reply(&mut self, waker: &Waker) -> Poll<Result<Received, CallError>> {
        let Some(slot_index) = self.slot_index else {
            let reason = self.refusal.take().expect("`Call` polled after completion");
            return Poll::Ready(Err(CallError::NotExecuted(*reason)));
        };
        let outcome = ready!(self.node.shared().lock().waiters.calls.poll_outcome(slot_index, waker));
        self.slot_index = None;
        Poll::Ready(outcome.map(|message| Received::new(&self.node, message)))
    }

    fn update_call(&self, change: impl FnOnce(&mut Endpoint, CallId)) {
        if let Some(id) = self.id {
            self.node.shared().update(|state| change(&mut state.endpoint, id));
        }
    }
}

impl Drop for UntypedCall {
    fn drop(&mut self) {
        let Some(slot_index) = self.slot_index else { return };
        let outcome = self.node.shared().lock().waiters.calls.remove(slot_index);
        if let Some(Ok(message)) = outcome {
            drop(Received::new(&self.node, message));
        }
    }
}
