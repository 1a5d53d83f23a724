//! Outgoing calls.

use std::marker::PhantomData;
use std::mem;
use std::pin::Pin;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{self, Poll, ready};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_proto::{CallId, MethodName, OutgoingCall, Prerequisite};

use crate::attempt::AttemptShare;
use crate::context::{CallLifetime, NestedCall};
use crate::driver::CallTimer;
use crate::payload::{Encoded, Received, must_understand};
use crate::prerequisites::{CallScope, PipelineFailure};
use crate::telemetry::Observation;
use crate::{CallError, Node, Pipeline, Reference, ReferenceError, RejectReason, Remote, Timings, UnknownReason};

/// A call in progress. Await it for the result.
///
/// The call took its position in the order of its reference when the method was called. Dropping a `Call` discards the
/// outcome, but does not retract or cancel the call. If that call is then not executed, its reference breaks. The
/// exceptions are [`cancel_on_drop`](Self::cancel_on_drop) and the calls of [`Remote::with_context`].
///
/// ```
#[doc = include_str!("../tests/doctest-prelude.txt")]
/// let first = counter.add(1);
/// counter.add(10).detach()?;
/// let third = counter.add(100).timeout(std::time::Duration::from_secs(5));
/// assert_eq!((third.await?, first.await?), (111, 1));
/// # Ok(()) });
/// ```
#[must_use = "await the call, or use `detach` to learn whether it was refused"]
#[derive(derive_more::Debug)]
#[debug("Call {{ stage: {:?}, .. }}", inner.stage)]
pub struct Call<T> {
    inner: UntypedCall,
    result_type: PhantomData<fn() -> T>,
}

/// What a caller knows about the method that it calls.
pub struct Method {
    /// The name of the interface, which is empty for a dynamic call.
    pub interface: &'static str,
    /// The name of the method.
    pub name: MethodName,
    /// Whether the result can be pipelined.
    pub returns_reference: bool,
}

impl<T> Call<T> {
    #[doc(hidden)]
    pub fn start<'a>(
        target: &Reference,
        method: Method,
        arguments: &impl Serialize,
        must_understand: impl IntoIterator<Item = &'a str>,
    ) -> Self {
        let arguments = Encoded::encode_arguments(arguments, must_understand);
        Self { inner: UntypedCall::start(target, method, arguments), result_type: PhantomData }
    }

    /// Replaces [`Config::call_timeout`](crate::Config::call_timeout) for this call. For a call with streams, it limits
    /// the time without progress. [`Duration::MAX`] means no timeout.
    ///
    /// The call is already queued, so its handler may have started. Its [`deadline`](crate::Context::deadline) then
    /// moves. [`Remote::with_timeout`] sets the timeout before the call.
    pub fn timeout(self, timeout: Duration) -> Self {
        self.inner.set_timeout(timeout);
        self
    }

    /// Makes dropping this `Call` [`cancel`](Self::cancel) it, for example when it loses a `select!`.
    pub fn cancel_on_drop(mut self) -> Self {
        self.inner.cancels_on_drop = true;
        self
    }

    /// Returns a future of the call's outcome and of where its time went, also if it fails.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// let (result, timings) = counter.add(1).timed().await;
    /// if timings.total() > std::time::Duration::from_secs(1) {
    ///     eprintln!("slow call: {timings}"); // 2.01s (handshake 2.00s, network 9.50ms, handler 20.00µs)
    /// }
    /// assert_eq!(result?, 1);
    /// # Ok(()) });
    /// ```
    pub fn timed(self) -> TimedCall<T> {
        TimedCall(self)
    }

    /// Lets the call proceed without waiting for its outcome.
    ///
    /// If the host refuses or drops a detached call, its reference breaks, so that no later call runs without it.
    ///
    /// # Errors
    ///
    /// Returns [`CallError::NotExecuted`] if the call has already been refused, for example because the reference is
    /// broken or its queue is full. Later calls then proceed without it. See [`Remote::writable`].
    /// A call that has already timed out, or was cancelled with its [context](Remote::with_context), returns that error.
    pub fn detach(mut self) -> Result<(), CallError> {
        // Whether this returns a pipeline's failure is a race, which must not decide whether later calls run.
        self.inner.target_failure = None;
        let cancellation = self.inner.leave_parent().err();
        self.inner.cancels_on_drop = cancellation.is_some();
        self.inner.release(true).or(cancellation).map_or(Ok(()), |error| self.inner.finish(Err(error), |_| Ok(())))
    }

    /// Signals the handler through its [`Context`](crate::Context), and stops waiting for it.
    ///
    /// Unless it has already ended, the call ends as [`CallError::OutcomeUnknown`].
    pub fn cancel(&self) {
        self.inner.cancel();
    }

    /// Until the next poll, treats the call as dropped, so that it is not skipped. For the Python package, in which a
    /// cancelled task keeps its `Call` alive.
    #[doc(hidden)]
    pub fn abandon_wait(&mut self) {
        let UntypedCall { node, stage, parent, cancels_on_drop, .. } = &mut self.inner;
        // After the drop of such a call, later calls proceed without it.
        let may_be_skipped = *cancels_on_drop || parent.is_some();
        match stage {
            Stage::Refused(refusal) if !may_be_skipped => refusal.report_end(false),
            Stage::Pending { id, is_unpolled, .. } if !may_be_skipped => {
                node.shared().update(|state| state.endpoint.call(*id).abandon_wait());
                *is_unpolled = true;
            }
            _ => {}
        }
    }

    pub(crate) fn pipelined_reference(&self) -> Reference {
        let UntypedCall { node, pipelined, own_failure, target_failure, parent, .. } = &self.inner;
        let reference =
            pipelined.clone().unwrap_or_else(|| Reference::new_broken(node, ReferenceError::PipelineFailed));
        let own_failure = parent.is_some().then(|| own_failure.get_or_init(PipelineFailure::default));
        match own_failure.or(target_failure.as_ref()) {
            Some(failure) => reference.with_options(|options| options.pipeline_failure = Some(failure.clone())),
            None => reference,
        }
    }
}

impl<T: Pipeline> Call<T> {
    /// Returns the reference that this call will return, which can be called and passed on at once.
    ///
    /// If the call is not executed or returns no reference, calls on the pipelined reference end as
    /// [`CallError::NotExecuted`]. If its outcome is unknown, theirs can be too.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// let copy = counter.fork().pipeline();
    /// assert_eq!(copy.add(5).await?, 5); // One round trip for both calls.
    /// # Ok(()) });
    /// ```
    pub fn pipeline(&self) -> T::Target {
        T::Target::from_reference(self.pipelined_reference())
    }
}

impl<T: DeserializeOwned> Call<T> {
    /// Polls the call as [`TimedCall`] does. For the Python package.
    #[doc(hidden)]
    #[inline]
    pub fn poll_timed(&mut self, context: &mut task::Context<'_>) -> Poll<(Result<T, CallError>, Timings)> {
        let mut timings = Timings::default();
        let reply = ready!(self.inner.poll_reply(context, &mut timings));
        Poll::Ready((self.inner.finish(reply, Received::decode), timings))
    }
}

impl<T: DeserializeOwned> Future for Call<T> {
    type Output = Result<T, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut task::Context<'_>) -> Poll<Self::Output> {
        self.poll_timed(context).map(|(result, _)| result)
    }
}

/// The future of [`Call::timed`]. Dropping it drops the [`Call`].
#[must_use = "await the call for its outcome and its timings"]
#[derive(derive_more::Debug)]
#[debug("TimedCall({_0:?})")]
pub struct TimedCall<T>(Call<T>);

impl<T: DeserializeOwned> Future for TimedCall<T> {
    type Output = (Result<T, CallError>, Timings);

    fn poll(mut self: Pin<&mut Self>, context: &mut task::Context<'_>) -> Poll<Self::Output> {
        self.0.poll_timed(context)
    }
}

/// The part of a [`Call`] that is compiled once for all result types.
struct UntypedCall {
    node: Node,
    stage: Stage,
    pipelined: Option<Reference>,
    /// Set once the program has taken `pipelined`, if it has a parent.
    own_failure: OnceLock<PipelineFailure>,
    target_failure: Option<PipelineFailure>,
    parent: Option<CallLifetime>,
    /// Present if it has a parent.
    scope: Option<CallScope>,
    observation: Option<Box<Observation>>,
    cancels_on_drop: bool,
    timer: CallTimer,
}

#[derive(Debug)]
enum Stage {
    Refused(Box<Refusal>),
    Pending {
        id: CallId,
        /// The index in the node's `CallTable`.
        slot_index: usize,
        is_unpolled: bool,
    },
    Ended,
}

/// A call that has no position on `target`.
#[derive(Debug)]
struct Refusal {
    target: Reference,
    reason: RejectReason,
    position: tercet_proto::Refusal,
    is_reported: AtomicBool,
}

impl Refusal {
    /// Tells the endpoint, once, whether later calls and gifts may proceed without the call.
    fn report_end(&self, is_read: bool) {
        self.target.node().shared().update(|state| {
            if !self.is_reported.swap(true, Relaxed) {
                state.endpoint.reference(self.target.id()).end_refusal(self.position, is_read);
            }
        });
    }
}

impl UntypedCall {
    fn start(target: &Reference, method: Method, arguments: Result<Encoded, String>) -> Self {
        let parent = target.options().parent.clone();
        let node = target.node().clone();
        let observation = Observation::for_call(&node, &method, &target.options().metadata);
        let mut call = Self {
            node,
            stage: Stage::Ended,
            pipelined: None,
            own_failure: OnceLock::new(),
            target_failure: target.options().pipeline_failure.clone(),
            parent,
            scope: None,
            observation,
            cancels_on_drop: false,
            timer: CallTimer::default(),
        };
        call.stage = call.submit(target, method, arguments).unwrap_or_else(|reason| {
            let position = call.node.shared().lock().endpoint.reference(target.id()).start_refusal();
            Stage::Refused(Box::new(Refusal { target: target.clone(), reason, position, is_reported: false.into() }))
        });
        call
    }

    fn submit(
        &mut self,
        target: &Reference,
        method: Method,
        arguments: Result<Encoded, String>,
    ) -> Result<Stage, RejectReason> {
        let (node, shared) = (target.node(), target.node().shared());
        let start = self.parent.as_ref().map(|parent| parent.lock_prerequisites().start_call(shared, target.id()));
        let prerequisites;
        (self.scope, prerequisites) = start.unzip();
        let metadata = self.observation.as_mut().map(|observation| observation.start_call()).transpose()?;
        let find_callee = || shared.lock().endpoint.reference(target.id()).callee_id();
        let arguments = arguments.and_then(|arguments| arguments.prepare_gifts_for(node, find_callee));
        let mut arguments = arguments.map_err(RejectReason::InvalidArguments)?;
        self.observation.iter().for_each(|observation| arguments.set_trace(observation.trace()));
        if self.parent.as_ref().is_some_and(CallLifetime::has_ended) {
            return Err(RejectReason::Cancelled);
        }

        let (timeout, mut share) = (target.options().timeout, AttemptShare::record_call(target));
        let mut attachments = None;
        let started = shared.update(|state| {
            let message;
            (message, attachments) = arguments.into_message(&mut state.endpoint);
            let nested = self.parent.as_ref().map(|parent| NestedCall::new(parent, shared, timeout));
            let call = OutgoingCall {
                method: method.name,
                message,
                timeout: nested.as_ref().map(NestedCall::compute_timeout).or(timeout),
                returns_reference: method.returns_reference,
                metadata: metadata.unwrap_or_default(),
                prerequisites: prerequisites.unwrap_or_default(),
            };
            let (id, pipelined) = state.endpoint.reference(target.id()).start_call(call)?;
            // The parent may have been cancelled since the check above.
            nested.iter().for_each(|nested| nested.forward_cancellation(state.endpoint.call(id)));
            Ok::<_, RejectReason>((id, state.calls.insert(id, nested, share.take()), pipelined))
        });
        if let Some(attachments) = attachments {
            attachments.start_streams(shared);
        }

        if let (Some(share), Err(reason)) = (share, &started) {
            share.record_error(&CallError::NotExecuted(reason.clone()));
        }

        let (id, slot_index, pipelined) = started?;
        self.pipelined = pipelined.map(|id| Reference::new(node, id));
        Ok(Stage::Pending { id, slot_index, is_unpolled: true })
    }

    fn set_timeout(&self, timeout: Duration) {
        let Stage::Pending { id, .. } = self.stage else { return };
        self.node.shared().update(|state| {
            let limited = state.calls.find_nested(id).map(|nested| {
                nested.timeout = Some(timeout);
                nested.compute_timeout()
            });
            state.endpoint.call(id).set_timeout(limited.unwrap_or(timeout));
        });
    }

    /// Keeps a later cancellation of the parent from reaching the call. Fails if an earlier one may have reached it.
    fn leave_parent(&mut self) -> Result<(), CallError> {
        let (Some(parent), &Stage::Pending { id, .. }) = (self.parent.take(), &self.stage) else { return Ok(()) };
        let mut state = self.node.shared().lock();
        state.calls.find_nested(id).into_iter().for_each(|nested| nested.is_detached = true);
        match parent.is_cancelled() {
            true => Err(CallError::OutcomeUnknown(UnknownReason::Cancelled)),
            false => Ok(()),
        }
    }

    fn cancel(&self) {
        match &self.stage {
            Stage::Pending { id, .. } => self.node.shared().update(|state| state.endpoint.call(*id).cancel()),
            Stage::Refused(refusal) => refusal.report_end(true),
            Stage::Ended => {}
        }
    }

    /// Sets `timings` once the call has ended, unless it was refused.
    fn poll_reply(
        &mut self,
        context: &mut task::Context<'_>,
        timings: &mut Timings,
    ) -> Poll<Result<Received, CallError>> {
        let Stage::Pending { id, slot_index, ref mut is_unpolled } = self.stage else {
            return Poll::Ready(Err(self.release(true).expect("`Call` polled after completion")));
        };
        self.timer.poll_expiry(&self.node, id, context);
        let mut state = self.node.shared().lock();
        if mem::take(is_unpolled) {
            state.endpoint.call(id).mark_awaited();
        }
        let outcome = state.calls.take_outcome(slot_index, context.waker());
        if matches!(outcome, Ok((Err(_), _))) {
            state.endpoint.call(id).mark_error_read();
        }
        drop(state);
        let Ok((outcome, call_timings)) = outcome else {
            crate::driver::record_pending_call();
            return Poll::Pending;
        };
        (self.stage, *timings) = (Stage::Ended, call_timings);
        self.observation.iter().for_each(|observation| observation.record_timings(timings));
        Poll::Ready(outcome.map(|message| Received::new(&self.node, message).with_parent(self.parent.as_ref())))
    }

    #[inline]
    fn finish<T>(
        &mut self,
        reply: Result<Received, CallError>,
        decode: impl FnOnce(Received) -> Result<T, String>,
    ) -> Result<T, CallError> {
        if let Some(failure) = &self.target_failure
            && let Err(
                CallError::NotExecuted(RejectReason::BrokenReference(error))
                | CallError::OutcomeUnknown(UnknownReason::BrokenReference(error)),
            ) = &reply
        {
            failure.record_error(error);
        }
        let is_err = self.observation.is_some() && reply.as_ref().is_ok_and(Received::is_err);
        if let (Some(observation), Ok(reply)) = (&self.observation, &reply) {
            reply.observe_attachments(observation.trace());
        }
        let result = reply.map_err(must_understand::explain_refusal).and_then(|reply| {
            decode(reply).map_err(|message| CallError::OutcomeUnknown(UnknownReason::InvalidResult(message)))
        });
        if let Some(observation) = self.observation.take() {
            observation.finish_call(result.as_ref().err(), is_err);
        }
        result
    }

    /// If this is a pipelined, nested call that continues after its drop, makes its handler's later calls depend on it.
    fn register_prerequisite(&self, create: impl FnOnce() -> Option<Prerequisite>) {
        if let (Some(parent), Some(scope)) = (&self.parent, self.scope)
            && !self.cancels_on_drop
            && let Some(failure) = self.own_failure.get()
            && let Some(prerequisite) = create()
        {
            parent.lock_prerequisites().insert(self.node.shared(), scope, prerequisite, failure.clone());
        }
    }

    /// Stops waiting for the outcome. With `reads_refusal`, returns a refusal or timeout that has already occurred.
    fn release(&mut self, reads_refusal: bool) -> Option<CallError> {
        let shared = self.node.shared();
        let refusal = match mem::replace(&mut self.stage, Stage::Ended) {
            Stage::Ended => return None,
            Stage::Refused(refusal) => {
                self.register_prerequisite(|| (!reads_refusal).then(Prerequisite::create_dropped));
                refusal.report_end(reads_refusal || self.cancels_on_drop || self.parent.is_some());
                reads_refusal.then_some(CallError::NotExecuted(refusal.reason))
            }
            Stage::Pending { id, slot_index, .. } => {
                let (outcome, refusal) = shared.update(|state| {
                    let refusal = if reads_refusal { state.endpoint.call(id).take_refusal() } else { None };
                    self.register_prerequisite(|| state.endpoint.call(id).create_prerequisite());
                    match (&refusal, &self.parent) {
                        (Some(error), _) => state.calls.remove_observers(id, Some(error)),
                        (None, None) if !self.cancels_on_drop => state.endpoint.call(id).detach(),
                        // The pipelined reference needs the call, so its cancellation waits for that of the parent.
                        (None, Some(_))
                            if !self.cancels_on_drop
                                && self.own_failure.get().is_some()
                                && let Some(nested) = state.calls.find_nested(id) =>
                        {
                            nested.is_dropped = true;
                            state.endpoint.call(id).mark_awaited();
                            nested.forward_cancellation(state.endpoint.call(id));
                        }
                        (None, _) => state.endpoint.call(id).cancel(),
                    }
                    (state.calls.remove(slot_index), refusal)
                });
                if let Ok((Ok(message), _)) = outcome {
                    drop(Received::new(&self.node, message));
                }
                refusal
            }
        };
        if let Some(observation) = self.observation.take_if(|_| refusal.is_none()) {
            observation.finish_dropped_call();
        }
        refusal
    }
}

impl Drop for UntypedCall {
    #[inline]
    fn drop(&mut self) {
        if !matches!(self.stage, Stage::Ended) {
            self.release(false);
        }
    }
}
