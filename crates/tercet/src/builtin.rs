//! Lets the Python package run its interceptors around the calls that the library answers itself: `$describe`, and those
//! of the administration and of blobs. Unlike an [`Interceptor`](crate::Interceptor), they need a thread of their own.

use std::pin::Pin;

use futures_util::FutureExt;
use tokio::sync::oneshot;

use crate::object::Handler;
use crate::{Context, Node, RequestError};

/// Runs the handler of a built-in call until it ends or first waits.
pub type BuiltinJob = Box<dyn FnOnce() + Send>;

/// Decides where and whether the built-in calls of a node run.
pub trait BuiltinExecutor: Send + Sync + 'static {
    /// Whether the next call must pass through [`run_job`](Self::run_job).
    fn is_enabled(&self) -> bool;

    /// Whether all calls of a Rust object with this interface are built-in ones.
    fn covers_interface(&self, name: &str) -> bool;

    /// Calls [`Context::check_start`] and then `job`, or else refuses the call. An error replaces the handler's result.
    fn run_job(
        &self,
        context: Context,
        interface: &str,
        method: &str,
        job: BuiltinJob,
    ) -> Pin<Box<dyn Future<Output = Result<(), RequestError>> + Send>>;
}

impl Node {
    /// Only the first call has an effect. `executor` must not hold the node.
    #[doc(hidden)]
    pub fn set_builtin_executor(&self, executor: impl BuiltinExecutor) {
        _ = self.shared().settings.builtin_executor.set(Box::new(executor));
    }
}

/// Returns a handler that runs `handler` on `executor`. It delays later calls, because it can still be refused.
pub(crate) fn defer_handler(
    executor: &dyn BuiltinExecutor,
    context: Context,
    (interface, method): (&str, &str),
    handler: Handler,
) -> Handler {
    let ((sender, mut receiver), mut future) = (oneshot::channel(), handler.future);
    let job = Box::new(move || _ = sender.send((&mut future).now_or_never().ok_or(future)));
    let outcome = executor.run_job(context, interface, method, job);
    Handler::new(false, async move {
        outcome.await?;
        match receiver.try_recv() {
            Ok(Ok(result)) => result,
            Ok(Err(future)) => future.await,
            Err(_) => Err(RequestError::HandlerPanicked("a built-in call has no result".into())),
        }
    })
}
