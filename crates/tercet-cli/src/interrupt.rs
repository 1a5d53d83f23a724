//! SIGINT and SIGTERM during `tercet call`.

use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::exit::{Failure, report_error};
use crate::terminal::Format;

/// After a signal, the time for cancelling the calls and telling the host.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Interrupts {
    cause: watch::Receiver<Option<&'static str>>,
    /// What a signal means in the current step.
    failure: watch::Sender<Failure>,
}

impl Interrupts {
    /// Replaces the signals' default actions. A task on the node's thread ends the process if the command's thread is
    /// blocked, for example by a pipe.
    pub fn listen(format: Format) -> Result<Self> {
        let (mut termination, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let ((cause_sender, cause), (failure, current_failure)) =
            (watch::channel(None), watch::channel(Failure::NotExecuted));
        tokio::spawn(async move {
            let cause = tokio::select! {
                _ = termination.recv() => "terminated",
                _ = interrupt.recv() => "interrupted",
            };
            cause_sender.send_replace(Some(cause));
            tokio::time::sleep(EXIT_TIMEOUT).await;
            let failure = *current_failure.borrow();
            let report = tokio::task::spawn_blocking(move || report_error(&anyhow!(cause).context(failure), format));
            _ = tokio::time::timeout(EXIT_TIMEOUT, report).await;
            std::process::exit(failure.get_exit_status().into());
        });
        Ok(Self { cause, failure })
    }

    /// Ends `step` with `failure` on a signal. Dropping it cancels its calls and removes its temporary files.
    pub async fn run_step<T>(&mut self, step: impl Future<Output = Result<T>>, failure: Failure) -> Result<T> {
        self.failure.send_replace(failure);
        tokio::select! {
            biased;
            Ok(cause) = self.cause.wait_for(Option::is_some) => Err(anyhow!(cause.unwrap_or_default()).context(failure)),
            result = step => result,
        }
    }
}
