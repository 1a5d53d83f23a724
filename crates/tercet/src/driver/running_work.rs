//! The suspended handlers and the loads of one partition, which a stopped node waits for or aborts.

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

#[derive(Default)]
pub(crate) struct RunningWork {
    /// Has a receiver for each [`WorkGuard`].
    guards: watch::Sender<()>,
    /// Has a receiver for each guard whose work an abort may still end.
    abortable_guards: watch::Sender<()>,
    aborted: CancellationToken,
}

/// Counts as running work until it is dropped.
pub(crate) struct WorkGuard {
    _running: watch::Receiver<()>,
    abortable: Option<watch::Receiver<()>>,
}

impl RunningWork {
    pub fn register_work(&self, is_abortable: bool) -> WorkGuard {
        let abortable = is_abortable.then(|| self.abortable_guards.subscribe());
        WorkGuard { _running: self.guards.subscribe(), abortable }
    }

    pub(super) async fn wait_until_ended(&self) {
        self.guards.closed().await;
    }

    /// Returns a future of the end of the abortable work.
    pub(super) fn abort_work(&self) -> impl Future<Output = ()> {
        self.aborted.cancel();
        self.abortable_guards.closed()
    }

    pub(super) fn wait_for_abort(&self) -> impl Future<Output = ()> {
        self.aborted.cancelled()
    }
}

impl WorkGuard {
    pub(super) fn refuse_abort(&mut self) {
        self.abortable = None;
    }
}
