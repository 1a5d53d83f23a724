//! Records whether any call of one attempt of a [`ReplicaSet`](crate::ReplicaSet) can have run.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use crate::{CallError, Reference, ReferenceError, RejectReason, Remote, UnknownReason};

tokio::task_local! {
    static CURRENT: Arc<Attempt>;
}

pub(crate) struct Attempt {
    /// The calls that are not known to be `NotExecuted`.
    call_count: AtomicUsize,
    has_transient_error: AtomicBool,
    /// The attempt whose closure makes this one.
    parent: Option<Arc<Attempt>>,
}

impl Attempt {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self { call_count: 0.into(), has_transient_error: false.into(), parent: CURRENT.try_get().ok() })
    }

    /// Counts the calls that `make_call` makes on its task, and those on clones of its reference on any task.
    pub(crate) async fn run<R: Remote, F: Future>(
        self: &Arc<Self>,
        target: &R,
        make_call: impl FnOnce(R) -> F,
    ) -> F::Output {
        let target = target.as_reference().with_options(|options| options.attempt = Arc::downgrade(self));
        CURRENT.scope(self.clone(), async { make_call(target).await }).await
    }

    /// Returns what the closure's `error` means for the attempt as a whole.
    pub(crate) fn convert_error(&self, error: CallError) -> CallError {
        match error {
            CallError::NotExecuted(reason) if self.call_count.load(SeqCst) > 0 => {
                CallError::OutcomeUnknown(UnknownReason::PartlyExecuted(reason.into()))
            }
            error => error,
        }
    }

    /// Returns whether the closure's `error` is a failure of the host rather than of the call.
    pub(crate) fn is_transient(&self, error: &CallError) -> bool {
        is_transient(error) || (*error == PIPELINE_FAILED && self.has_transient_error.load(SeqCst))
    }
}

/// One call's part in the attempts of its task and its reference.
pub(crate) struct AttemptShare([Option<Arc<Attempt>>; 2]);

impl AttemptShare {
    #[inline]
    pub(crate) fn record_call(target: &Reference) -> Option<Self> {
        let share = Self([CURRENT.try_get().ok(), target.options().attempt.upgrade()]);
        share.list_attempts().for_each(|attempt| _ = attempt.call_count.fetch_add(1, SeqCst));
        share.0.iter().any(Option::is_some).then_some(share)
    }

    pub(crate) fn record_error(self, error: &CallError) {
        for attempt in self.list_attempts() {
            attempt.has_transient_error.fetch_or(is_transient(error), SeqCst);
            attempt.call_count.fetch_sub(matches!(error, CallError::NotExecuted(_)).into(), SeqCst);
        }
    }

    #[inline]
    fn list_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.0.iter().flat_map(|attempt| std::iter::successors(attempt.as_deref(), |attempt| attempt.parent.as_deref()))
    }
}

const PIPELINE_FAILED: CallError =
    CallError::NotExecuted(RejectReason::BrokenReference(ReferenceError::PipelineFailed));

fn is_transient(error: &CallError) -> bool {
    use RejectReason::{BrokenReference, Expired, Overloaded, ShuttingDown, Throttled};
    use UnknownReason::{Cancelled, HandlerPanicked, InvalidResult};
    match error {
        _ if *error == PIPELINE_FAILED => false,
        CallError::NotExecuted(reason) => {
            matches!(reason, BrokenReference(_) | ShuttingDown | Expired { .. } | Overloaded { .. } | Throttled { .. })
        }
        CallError::OutcomeUnknown(reason) => !matches!(reason, Cancelled | HandlerPanicked(_) | InvalidResult(_)),
    }
}
