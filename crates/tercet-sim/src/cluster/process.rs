//! A simulated process: a set of tasks that can be paused or killed, and the record of what they did.

use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use std::{fmt, io};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tercet::platform::{BoxFuture, Platform, Sockets, StateDirectory, StreamSocket};
use tercet::{Config, Node};
use tercet_check::{Event, History, NodeName};
use tercet_proto::Entropy;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::disk::open_directory;
use super::network::{Network, Port};
use super::tcp::{TcpListener, TcpSocket};
use super::udp::UdpSocket;
use crate::catch_panic;
use crate::workload::{Environment, NodePlan, Observation, find_node};

/// A process's part in a planned restart.
#[derive(Clone, Copy, Debug)]
pub enum RestartStep {
    Preparing,
    Suspending,
    Stopping,
    /// It has taken the record, and reads no packet yet.
    Inheriting,
}

pub struct Process {
    node: usize,
    settings: NodePlan,
    pub(super) network: Arc<Mutex<Network>>,
    origin: Instant,
    paused_until: Arc<Mutex<Instant>>,
    killed: CancellationToken,
    history: Mutex<History>,
    observations: Arc<Mutex<Vec<Observation>>>,
    port: Mutex<Weak<Mutex<Port>>>,
    can_store_handover: AtomicBool,
    restart_step: Mutex<Option<RestartStep>>,
}

impl Process {
    pub fn new(name: NodeName, settings: NodePlan, network: Arc<Mutex<Network>>, origin: Instant) -> Self {
        Self {
            node: name.identity as usize,
            settings,
            network,
            origin,
            paused_until: Arc::new(Mutex::new(origin)),
            killed: CancellationToken::new(),
            history: Mutex::new(History::new(name)),
            observations: Arc::default(),
            port: Mutex::default(),
            can_store_handover: AtomicBool::new(false),
            restart_step: Mutex::default(),
        }
    }

    pub fn get_restart_step(&self) -> Option<RestartStep> {
        self.restart_step.lock().filter(|_| !self.killed.is_cancelled())
    }

    pub fn pause(&self, duration: Duration) {
        *self.paused_until.lock() = Instant::now() + duration;
    }

    /// Drops every task, and returns what the process recorded before that.
    pub fn kill(&self) -> (History, Vec<Observation>) {
        self.exit_process();
        (self.history.lock().clone(), std::mem::take(&mut self.observations.lock()))
    }
}

impl fmt::Debug for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "n{}", self.node)
    }
}

impl Platform for Process {
    fn bind(&self, address: Option<SocketAddr>, _: usize, _: &Config) -> io::Result<Sockets> {
        if self.network.lock().is_address_in_use(self.node) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let port = self.network.lock().open_port(self.node, self.settings.partition_count);
        (*self.port.lock(), *self.restart_step.lock()) = (Arc::downgrade(&port), None);
        let create_socket = |partition| {
            Box::new(UdpSocket { network: self.network.clone(), port: port.clone(), node: self.node, partition }) as _
        };
        let datagram_sockets = (0..self.settings.partition_count).map(create_socket).collect();
        Ok(Sockets { datagram_sockets, listener: Some(Box::new(TcpListener(port))), local_address: address })
    }

    fn dial(&self, address: SocketAddr, _: Option<IpAddr>) -> BoxFuture<io::Result<Box<dyn StreamSocket>>> {
        self.network.lock().dial_count += 1;
        Box::pin(TcpSocket::connect(self.network.clone(), [self.node, find_node(address)]))
    }

    fn resolve(&self, _: &str) -> BoxFuture<io::Result<Vec<IpAddr>>> {
        Box::pin(std::future::ready(Err(io::ErrorKind::NotFound.into())))
    }

    fn create_entropy(&self) -> Entropy {
        Entropy::from_seed(self.network.lock().random.draw_bytes())
    }

    fn descriptor_limit(&self) -> usize {
        self.settings.descriptor_limit
    }

    fn read_wall_clock(&self) -> Duration {
        self.network.lock().restarts.read_wall_clock(self.elapsed())
    }

    fn read_system_time(&self) -> Duration {
        self.elapsed()
    }

    fn read_boot_id(&self) -> Option<Vec<u8>> {
        Some(self.network.lock().count_power_losses(self.node).to_be_bytes().into())
    }

    fn can_store_handover(&self, _: usize) -> bool {
        *self.restart_step.lock() = Some(RestartStep::Suspending);
        self.can_store_handover.load(Relaxed)
    }

    fn store_handover(&self, directory: &Path, bytes: &[u8], _: &[OwnedFd]) -> io::Result<()> {
        *self.restart_step.lock() = Some(RestartStep::Stopping);
        self.network.lock().store_handover(self.node, &self.port.lock(), directory, bytes);
        Ok(())
    }

    /// The other nodes suspend their holders as for a waiting successor.
    fn may_discard_handover(&self) -> bool {
        self.node % 3 == 2
    }

    fn take_handover(&self, directory: &Path, _: Option<SocketAddr>) -> Option<(Vec<u8>, Vec<OwnedFd>)> {
        let bytes = self.network.lock().take_handover(self.node, directory)?;
        *self.restart_step.lock() = Some(RestartStep::Inheriting);
        self.record_observation(Observation::Counter("planned restarts: records taken".to_owned(), 1));
        Some((bytes, Vec::new()))
    }

    fn open_state_directory(&self, path: &Path) -> io::Result<Box<dyn StateDirectory>> {
        open_directory(&self.network.lock().get_disk(self.node), path, self.history.lock().node)
    }

    fn wrap_task(&self, mut task: BoxFuture<()>) -> BoxFuture<()> {
        let (paused_until, killed) = (self.paused_until.clone(), self.killed.clone());
        let (node, observations) = (self.node, self.observations.clone());
        Box::pin(async move {
            let (mut killed, mut pause) = (pin!(killed.cancelled()), pin!(sleep_until(Instant::now())));
            let poll_task = |context: &mut Context<'_>| {
                if killed.as_mut().poll(context).is_ready() {
                    return Poll::Ready(());
                }
                let pause_end = *paused_until.lock();
                if pause_end > Instant::now() {
                    pause.as_mut().reset(pause_end);
                    ready!(pause.as_mut().poll(context));
                }
                catch_panic(|| task.as_mut().poll(context)).unwrap_or_else(|message| {
                    observations.lock().push(Observation::Violation(format!("n{node}: {message}")));
                    Poll::Ready(())
                })
            };
            poll_fn(poll_task).await
        })
    }
}

impl Environment for Process {
    fn elapsed(&self) -> Duration {
        self.origin.elapsed()
    }

    fn spawn_task(&self, task: BoxFuture<()>) {
        tokio::spawn(self.wrap_task(task));
    }

    /// All nodes share the thread, so the time passes for all of them.
    fn occupy_cpu(&self, duration: Duration) {
        tokio::time::advance(duration).now_or_never();
    }

    fn record_event(&self, event: Event) {
        if !self.killed.is_cancelled() {
            self.history.lock().push(self.elapsed().as_micros() as u64, event);
        }
    }

    fn record_observation(&self, observation: Observation) {
        self.observations.lock().push(observation);
    }

    fn prepare_directory(&self, name: &str, source: Option<&str>) -> PathBuf {
        if let Some(source) = source {
            self.network.lock().get_disk(self.node).lock().copy_directory(source.as_ref(), name.as_ref());
        }
        name.into()
    }

    fn prepare_restart(&self, _: &Node, has_record: bool) -> BoxFuture<()> {
        *self.restart_step.lock() = Some(RestartStep::Preparing);
        self.can_store_handover.store(has_record, Relaxed);
        Box::pin(std::future::ready(()))
    }

    fn exit_process(&self) {
        self.killed.cancel();
        self.network.lock().get_disk(self.node).lock().release_locks(self.history.lock().node);
    }

    fn may_hold_lock(&self) -> bool {
        self.network.lock().get_disk(self.node).lock().is_locked_by(self.history.lock().node)
    }
}
