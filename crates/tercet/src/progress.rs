//! Lets a handler restart the timeout of its call.

use std::sync::{Arc, Weak};

use tercet_proto::RequestId;

use crate::shared::Shared;
use crate::stream::Caller;
use crate::{Context, Node};

/// Restarts the timeout of one incoming call, for work that is no stream of that call. It does not keep the node running.
#[derive(Clone, derive_more::Debug)]
pub struct ProgressReporter {
    #[debug(skip)]
    partition: Weak<Shared>,
    request_id: RequestId,
}

impl ProgressReporter {
    /// Restarts the call's timeout at both ends, as the progress of a stream does. Call it as often as the work advances; it
    /// sends at most eight messages in each timeout.
    ///
    /// It has no effect on a fixed deadline, on a call that has ended or is cancelled, and on a caller of release 0.3.0.
    pub fn report_progress(&self) {
        if let Some(partition) = self.partition.upgrade() {
            partition.update(|state| state.endpoint.request(self.request_id).report_progress());
        }
    }
}

impl Context {
    /// Returns the means to restart this call's timeout, from any task.
    pub fn progress_reporter(&self) -> ProgressReporter {
        ProgressReporter { partition: Arc::downgrade(self.node.shared()), request_id: self.request_id }
    }

    /// Lets a shutdown accept further calls on this call's reference, as it lets a stream continue. For the crate `tercet-blob`.
    #[doc(hidden)]
    pub fn mark_as_transfer(&self) {
        self.node.shared().update(|state| state.endpoint.request(self.request_id).mark_as_transfer());
    }
}

impl Node {
    /// Like [`Context::progress_reporter`], for the handler of this node that the current thread is polling, if any.
    pub fn find_progress_reporter(&self) -> Option<ProgressReporter> {
        let caller = Caller::find_current()?;
        let partition = self.supervisor().partitions.iter().find(|partition| caller.is_served_by(partition))?;
        Some(ProgressReporter { partition: Arc::downgrade(partition), request_id: caller.request })
    }
}
