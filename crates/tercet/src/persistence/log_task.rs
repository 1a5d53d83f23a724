//! Writes revocations and evictions to the state directory. Those that arrive during one write share the next.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tercet_proto::{StoredState, log_limited};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::Persistence;
use crate::driver::Executor;
use crate::platform::StateDirectory;
use crate::shared::Shared;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The wall clock is read, and expired entries are removed, this often in `restore_token_lifetime`.
const PURGES_PER_LIFETIME: u32 = 8;

#[derive(Default)]
pub(super) struct LogStatus {
    durable_sequence: u64,
    /// Present if the latest write has failed.
    pub error: Option<Arc<io::Error>>,
    /// The sequence that it should have covered.
    failed_sequence: u64,
    /// Whether this process has written the file.
    pub has_written: bool,
    has_ended: bool,
}

impl Persistence {
    /// The task ends after [`Persistence::close`].
    pub(super) fn spawn_log_task(self: &Arc<Self>, shared: &Arc<Shared>) -> Option<JoinHandle<()>> {
        let (directory, shared) = (self.get_resources().ok()?.directory, shared.clone());
        let persistence = scopeguard::guard(self.clone(), |persistence| {
            persistence.log_status.send_modify(|status| status.has_ended = true)
        });
        Some(shared.runtime.clone().spawn(async move { persistence.write_log(&shared, &*directory.files).await }))
    }

    async fn write_log(&self, shared: &Arc<Shared>, directory: &dyn StateDirectory) {
        let purge_interval = shared.settings.config.restore_token_lifetime / PURGES_PER_LIFETIME;
        loop {
            let is_last = self.closed.is_cancelled();
            advance_wall_clock(&shared.runtime, &self.state);
            let is_durable = self.write_changes(shared, directory).await;
            if is_last {
                return;
            }
            tokio::select! {
                biased;
                () = self.closed.cancelled() => {}
                () = self.state_changed.notified(), if is_durable => {}
                () = tokio::time::sleep(if is_durable { purge_interval } else { RETRY_INTERVAL }) => {}
            }
        }
    }

    /// Returns false if the write has failed.
    async fn write_changes(&self, shared: &Arc<Shared>, directory: &dyn StateDirectory) -> bool {
        let Some(mut write) = self.state.poll_write(shared.runtime.now()) else { return true };
        let (bytes, sequence) = (std::mem::take(&mut write.bytes), write.sequence);
        let result = match write.header.take() {
            Some(header) => directory.append(bytes, header, write.position).await,
            None => directory.replace(bytes, write.position).await,
        };
        let is_durable = result.is_ok();
        if let Err(error) = &result {
            shared.write_log(
                || log_limited!(ERROR, %error, "cannot write the state directory; revocations stay unconfirmed"),
            );
        }
        shared.update(|state| state.endpoint.finish_state_write(write, is_durable));
        self.log_status.send_modify(|status| {
            *if is_durable { &mut status.durable_sequence } else { &mut status.failed_sequence } = sequence;
            status.has_written |= is_durable;
            status.error = result.err().map(Arc::new);
        });
        is_durable
    }
}

pub(super) fn advance_wall_clock(runtime: &Executor, state: &StoredState) {
    // A pause between the two readings must not move the clock ahead for good.
    let wall_time = runtime.platform.read_wall_clock();
    state.advance_wall_clock(runtime.now(), wall_time);
}

pub(super) async fn wait_until_durable(mut status: watch::Receiver<LogStatus>, sequence: u64) -> io::Result<()> {
    let is_decided =
        |status: &LogStatus| status.has_ended || sequence <= status.durable_sequence.max(status.failed_sequence);
    match status.wait_for(is_decided).await.as_deref() {
        Ok(status) if sequence <= status.durable_sequence => Ok(()),
        Ok(LogStatus { error: Some(error), .. }) => Err(io::Error::new(error.kind(), error.clone())),
        _ => Err(io::Error::other("the node has stopped before it wrote the eviction to its state directory")),
    }
}
