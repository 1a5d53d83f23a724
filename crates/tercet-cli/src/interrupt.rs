//! SIGINT and SIGTERM during `tercet call` and `tercet fetch`.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::{StreamExt, stream};
use signal_hook::consts::{SIGINT, SIGTERM};
use tercet::ByteStream;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot, watch};

use crate::exit::{Failure, get_exit_status, report_error};
use crate::terminal::Format;

/// After a signal, the time for cancelling the calls and telling the host.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Interrupts {
    cause: watch::Receiver<Option<&'static str>>,
    stage: watch::Sender<Stage>,
    /// Set by the signal handler itself, and so earlier than `cause`.
    has_signal: Arc<AtomicBool>,
    end_requests: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
}

/// What a signal means at present.
#[derive(Clone, Copy)]
enum Stage {
    Step(Failure),
    /// The outcome is known, so a signal only shortens what follows it.
    Finished {
        exit_status: u8,
    },
}

/// Ctrl-C also ends the producer of a pipe, whose end must then not pass for that of the data.
pub struct PipeGuard(mpsc::UnboundedSender<oneshot::Sender<()>>);

impl PipeGuard {
    /// Returns the bytes of `pipe`, and an error instead of its end if a signal has been sent before.
    pub fn guard_end(&self, pipe: ByteStream) -> ByteStream {
        let end_requests = self.0.clone();
        let check_end = async move {
            let (confirmation, receiver) = oneshot::channel();
            _ = end_requests.send(confirmation);
            receiver.await.err().map(|_| Err(io::Error::other("the command was interrupted or has failed")))
        };
        ByteStream::from_stream(pipe.chain(stream::once(check_end).filter_map(std::future::ready)))
    }
}

impl Interrupts {
    /// Replaces the signals' default actions. A task on the node's thread ends the process if the command's thread is
    /// blocked, for example by a pipe.
    pub fn listen(format: Format) -> Result<(Self, PipeGuard)> {
        let (mut termination, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let (has_signal, (request_sender, end_requests)) = (Arc::<AtomicBool>::default(), mpsc::unbounded_channel());
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, has_signal.clone())?;
        }
        let ((cause_sender, cause), (stage, current_stage)) =
            (watch::channel(None), watch::channel(Stage::Step(Failure::NotExecuted)));
        tokio::spawn(async move {
            let cause = tokio::select! {
                _ = termination.recv() => "terminated",
                _ = interrupt.recv() => "interrupted",
            };
            cause_sender.send_replace(Some(cause));
            tokio::time::sleep(EXIT_TIMEOUT).await;
            let failure = match *current_stage.borrow() {
                Stage::Step(failure) => failure,
                Stage::Finished { exit_status } => std::process::exit(exit_status.into()),
            };
            let report = tokio::task::spawn_blocking(move || report_error(&anyhow!(cause).context(failure), format));
            _ = tokio::time::timeout(EXIT_TIMEOUT, report).await;
            std::process::exit(failure.get_exit_status().into());
        });
        Ok((Self { cause, stage, has_signal, end_requests }, PipeGuard(request_sender)))
    }

    /// Fixes the exit status, so that a signal during the command's last output or its node's shutdown does not change it.
    pub fn record_outcome<T>(&self, outcome: &Result<T>) {
        self.stage.send_replace(Stage::Finished { exit_status: outcome.as_ref().map_or_else(get_exit_status, |_| 0) });
    }

    pub async fn wait_for_signal(&mut self) {
        _ = self.cause.wait_for(Option::is_some).await;
    }

    /// Ends `step` with `failure` on a signal. Dropping it cancels its calls and removes its temporary files.
    pub async fn run_step<T>(&mut self, step: impl Future<Output = Result<T>>, failure: Failure) -> Result<T> {
        self.stage.send_replace(Stage::Step(failure));
        let mut step = pin!(step);
        loop {
            tokio::select! {
                biased;
                Ok(cause) = self.cause.wait_for(Option::is_some) => {
                    return Err(anyhow!(cause.unwrap_or_default()).context(failure));
                }
                // This is the main thread, which runs the handler of a pending signal before it gets here.
                Some(confirmation) = self.end_requests.recv() => if !self.has_signal.load(Ordering::SeqCst) {
                    _ = confirmation.send(());
                },
                result = &mut step => return result,
            }
        }
    }
}
