//! The steps of a planned restart in the process that stops (`docs/persistence.md`).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_proto::{Endpoint, Phase, RestartProgress, log_line};
use tokio::time::{Instant, timeout, timeout_at};

use super::Persistence;
use super::handover::{Channel, Inheritance, Message, STALL_TIMEOUT, encode_message};
use crate::driver::Supervisor;
use crate::shared::Shared;
use crate::{Node, ShutdownReport};

/// The longest wait for holders to stop transmitting, and for their calls to end.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest wait for interrupted handlers to release the directory. Otherwise a successor needs this process to exit.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

/// The result of [`Node::shutdown_for_restart`]. The pause in which the node serves no call is the sum of the durations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct RestartReport {
    /// What was still in progress when the node stopped.
    pub interrupted: ShutdownReport,
    /// Whether a successor serves on this node's sockets, or systemd keeps them for one.
    pub is_handed_over: bool,
    /// Until the holders had stopped transmitting, and their calls had ended.
    pub suspension_duration: Duration,
    /// From then until the record was taken, the sessions were closed and the state directory was unlocked.
    pub stop_duration: Duration,
    /// From then until a waiting successor served.
    pub start_duration: Duration,
}

/// The restart of a node with a state directory.
#[derive(Default)]
pub(super) struct RestartState {
    /// Counts the grace periods under way.
    preparation_count: Mutex<usize>,
    /// Only one of several concurrent calls may take the successor.
    commit_lock: tokio::sync::Mutex<()>,
    /// From the decision to stop until the supervisor takes it.
    pending: Mutex<Option<Restart>>,
    report: Mutex<RestartReport>,
}

/// A restart after its holders are suspended, which the node's supervisor performs in place of a shutdown.
pub(crate) struct Restart {
    persistence: Arc<Persistence>,
    successor: Option<Channel>,
    report: RestartReport,
    step_start: Instant,
}

impl Node {
    /// Stops the node so that its next process can continue it, without a failed call to a
    /// [persistent object](Self::host_persistent).
    ///
    /// The node serves normally while it waits, for up to `grace_period`, for the calls under way and then for open streams. Then holders
    /// withhold their calls, and the node finishes those that have arrived. Remaining streams fail, and their references
    /// survive. The sockets and unredeemed gifts pass to a process that waits in [`start`](crate::NodeBuilder::start), or else
    /// to systemd's descriptor store. Without either, the port closes.
    ///
    /// Exit soon afterwards, since an interrupted handler delays the successor. A handler must spawn this future. Without a
    /// state directory, it is [`shutdown_within`](Self::shutdown_within).
    pub async fn shutdown_for_restart(&self, grace_period: Duration) -> RestartReport {
        let Ok(persistence) = self.get_persistence() else {
            return RestartReport { interrupted: self.shutdown_within(grace_period).await, ..Default::default() };
        };
        let _preparation = self.prepare_restart(persistence);
        tokio::select! {
            biased;
            () = self.wait_for_work(grace_period) => {}
            _ = async { (persistence.successors.accept_successor().await, std::future::pending::<()>().await) } => {}
        }
        self.commit_restart(persistence, false).await;
        self.wait_for_restart_report(persistence).await
    }

    /// Waits until another process asks for the node, and then acts like [`shutdown_for_restart`](Self::shutdown_for_restart).
    /// If that process fails before this node has stopped, the node keeps serving, and this waits for the next one.
    ///
    /// It also completes if the node stops for another reason. Dropping the future before the stop cancels the restart.
    ///
    /// ```no_run
    /// # async fn serve(node: tercet::Node, termination: impl Future<Output = ()>) {
    /// let grace_period = std::time::Duration::from_secs(1);
    /// let report = tokio::select! {
    ///     report = node.shutdown_for_successor(grace_period) => report,
    ///     () = termination => node.shutdown_for_restart(grace_period).await,
    /// };
    /// # }
    /// ```
    pub async fn shutdown_for_successor(&self, grace_period: Duration) -> RestartReport {
        let Ok(persistence) = self.get_persistence() else {
            return RestartReport { interrupted: self.supervisor().wait_until_stopped().await, ..Default::default() };
        };
        let successors = &persistence.successors;
        while self.shared().stopped.run_until_cancelled(successors.accept_successor()).await.is_some() {
            let _preparation = self.prepare_restart(persistence);
            tokio::select! {
                biased;
                () = successors.wait_for_disconnection() => continue,
                () = self.wait_for_work(grace_period) => {}
            }
            if self.commit_restart(persistence, true).await {
                break;
            }
        }
        self.wait_for_restart_report(persistence).await
    }

    /// Waits until another process has asked for the node in [`start`](crate::NodeBuilder::start), and passed its checks. That
    /// process then waits for as long as this node runs, so the application can finish its own work before it calls
    /// [`shutdown_for_restart`](Self::shutdown_for_restart). Without a state directory, it never completes.
    pub async fn wait_for_successor(&self) {
        match self.get_persistence() {
            Ok(persistence) => persistence.successors.accept_successor().await,
            Err(_) => std::future::pending().await,
        }
    }

    /// Dropping the last result cancels the restart, unless the node is stopping.
    fn prepare_restart<'a>(&'a self, persistence: &'a Persistence) -> impl Drop + 'a {
        let (supervisor, mut count) = (self.supervisor(), persistence.restart.preparation_count.lock());
        *count += 1;
        if *count == 1 && !supervisor.is_stopping() {
            supervisor.update_partitions(|state| state.endpoint.prepare_restart());
        }
        scopeguard::guard((), move |()| {
            let mut count = persistence.restart.preparation_count.lock();
            *count -= 1;
            if *count == 0 && !supervisor.is_stopping() {
                supervisor.update_partitions(|state| state.endpoint.cancel_restart());
            }
        })
    }

    async fn wait_for_work(&self, grace_period: Duration) {
        let (supervisor, runtime) = (self.supervisor(), &self.shared().runtime);
        let work = async {
            supervisor.wait_for_partitions(|endpoint| !endpoint.has_awaited_work()).await;
            supervisor.update_partitions(|state| state.endpoint.await_open_streams());
            supervisor.wait_for_partitions(|endpoint| !endpoint.has_awaited_work()).await;
        };
        let wait = timeout_at(runtime.to_instant(runtime.now() + grace_period), work);
        supervisor.shutdown_interrupted.run_until_cancelled(wait).await;
    }

    /// Suspends the holders, and has the supervisor stop the node. Returns false if a successor that is needed has failed.
    async fn commit_restart(&self, persistence: &Arc<Persistence>, needs_successor: bool) -> bool {
        let (supervisor, _guard) = (self.supervisor(), persistence.restart.commit_lock.lock().await);
        if supervisor.is_stopping() {
            return true;
        }
        let has_successor = persistence.successors.probe_successor().await;
        if needs_successor && !has_successor {
            return false;
        }
        let (start, shared) = (Instant::now(), self.shared());
        let has_record =
            has_successor || persistence.can_store_handover(shared) && !shared.runtime.platform.may_discard_handover();
        supervisor.update_partitions(|state| state.endpoint.suspend_holders(has_record));
        let suspension = timeout(SUSPENSION_TIMEOUT, supervisor.wait_for_partitions(Endpoint::is_suspended));
        supervisor.shutdown_interrupted.run_until_cancelled(suspension).await;
        // Holders do not wait for a process that is still at its checks.
        let successor = match has_successor || persistence.successors.has_ready_successor() {
            true => persistence.successors.take_successor().await,
            false => None,
        };
        if needs_successor && successor.is_none() {
            return false;
        }
        let report = RestartReport { suspension_duration: start.elapsed(), ..Default::default() };
        let restart = Restart { persistence: persistence.clone(), successor, report, step_start: Instant::now() };
        supervisor.start_stop(Duration::ZERO, || *persistence.restart.pending.lock() = Some(restart));
        true
    }

    async fn wait_for_restart_report(&self, persistence: &Persistence) -> RestartReport {
        let interrupted = self.supervisor().wait_until_stopped().await;
        RestartReport { interrupted, ..persistence.restart.report.lock().clone() }
    }
}

impl Persistence {
    pub fn take_restart(&self) -> Option<Restart> {
        self.restart.pending.lock().take()
    }

    fn can_store_handover(&self, shared: &Shared) -> bool {
        shared.runtime.platform.can_store_handover(self.successors.descriptors.lock().len())
    }
}

impl Restart {
    /// Closes the endpoints, and passes the record and the sockets on.
    pub async fn hand_over(&mut self, supervisor: &Supervisor) -> ShutdownReport {
        let (persistence, shared) = (self.persistence.clone(), &supervisor.partitions[0]);
        let platform = &shared.runtime.platform;
        let has_recipient = self.successor.is_some() || persistence.can_store_handover(shared);
        persistence.input_gate.close();
        let (record, progress, outgoing_call_count) = supervisor.update_endpoints(|endpoints| {
            let progress: RestartProgress = endpoints.iter().map(|endpoint| endpoint.get_restart_progress()).sum();
            let outgoing_call_count = endpoints.iter().map(|endpoint| endpoint.statistics().outgoing_call_count).sum();
            let is_open = endpoints.iter().all(|endpoint| endpoint.phase() != Phase::Closed);
            let record = is_open.then(|| Endpoint::stop_for_restart(endpoints, platform.read_system_time()));
            (record, progress, outgoing_call_count)
        });
        let descriptors = std::mem::take(&mut *persistence.successors.descriptors.lock());
        if let Some(record) = record.filter(|_| has_recipient) {
            let is_durable = persistence.log_status.borrow().has_written;
            let message = Message::Handover(Inheritance::new(&record, is_durable));
            let result = match &mut self.successor {
                Some(successor) => {
                    let send = successor.send_with_descriptors(&message, &descriptors);
                    let result = supervisor.shutdown_interrupted.run_until_cancelled(send).await;
                    result.unwrap_or_else(|| Err(std::io::ErrorKind::Interrupted.into()))
                }
                None => encode_message(&message)
                    .and_then(|bytes| platform.store_handover(&persistence.path, &bytes, &descriptors)),
            };
            self.report.is_handed_over = result.is_ok();
            if let Err(error) = result {
                self.successor = None;
                shared.write_log(|| log_line!(WARN, %error, "cannot hand the node over; unredeemed gifts fail"));
            }
        }
        ShutdownReport {
            incoming_call_count: progress.call_count,
            outgoing_call_count,
            stream_count: progress.stream_count,
            unacknowledged_session_count: progress.unacknowledged_session_count,
        }
    }

    /// Waits until the directory is unlocked, and a waiting successor serves.
    pub async fn finish(mut self, supervisor: &Supervisor) {
        let (released, mut successor) = (self.persistence.directory_released.clone(), self.successor.take());
        let has_successor = successor.is_some();
        let wait_for_start = async {
            timeout(RELEASE_TIMEOUT, released.cancelled()).await.ok()?;
            self.report.stop_duration = self.finish_step();
            let successor = successor.as_mut()?;
            // The successor may have obtained the lock by polling, and closed its end.
            _ = successor.send(&Message::Released).await;
            timeout(STALL_TIMEOUT, successor.expect(&Message::Started)).await.ok()?.ok()?;
            self.report.start_duration = self.finish_step();
            Some(())
        };
        let result = supervisor.shutdown_interrupted.run_until_cancelled(wait_for_start).await;
        self.report.is_handed_over &= !has_successor || result == Some(Some(()));
        let RestartReport { is_handed_over, suspension_duration, stop_duration, start_duration, .. } = self.report;
        supervisor.partitions[0].write_log(|| {
            log_line!(
                INFO,
                is_handed_over,
                ?suspension_duration,
                ?stop_duration,
                ?start_duration,
                "the node has stopped for a restart"
            )
        });
        *self.persistence.restart.report.lock() = self.report;
    }

    fn finish_step(&mut self) -> Duration {
        std::mem::replace(&mut self.step_start, Instant::now()).elapsed()
    }
}
