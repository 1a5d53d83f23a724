//! The nodes of a run on Tercet.
//!
//! A [`scheduler`] follows its schedule and gives references to the objects of a [`shard`] to a [`worker`]. Every
//! operation on such a reference goes through [`reference`], which records the history and checks the replies.
//!
//! The tasks of a scheduler or a worker share one thread. An event and the action that it records are therefore in the
//! same order whenever no `await` separates them. A shard can have several threads, but only one task at a time uses
//! a reference that it holds.

mod behavior;
mod blob;
mod instance;
mod interface;
mod link;
mod monitoring;
mod probe;
mod reference;
mod regift;
mod scheduler;
mod service;
mod shard;
mod slow_reading;
mod transfer;
mod worker;

use std::{fs::File, io::Write, time::Duration};

use anyhow::Result;
use futures_util::FutureExt;
use tercet::PeerStatistics;

use self::{instance::get_node, interface::ServiceRef, scheduler::Scheduler};
use crate::{
    harness::{driver::Driver, system::System},
    launch::StopReason,
    layout::{HISTORY_DIRECTORY, RESTART_LOG_FILE},
    measure::{Class, Gauges},
    plan::NodeIndex,
    workload::RestartMode,
};

pub struct Tercet {
    driver: &'static Driver,
    service: ServiceRef,
}

impl System for Tercet {
    const HISTORY_DIRECTORY: &str = HISTORY_DIRECTORY;

    async fn listen(driver: &'static Driver) -> Result<Self> {
        instance::start_node(driver).await?;
        blob::start_blobs(driver).await?;
        let service = service::publish_service(driver)?;
        probe::serve_plain_tcp(driver).await?;
        Ok(Self { driver, service })
    }

    async fn ping_node(&'static self, node: NodeIndex) -> Result<()> {
        let service: ServiceRef = get_node().connect(&link::create_service_uri(self.driver, node)).await?;
        service.get_name().await?;
        Ok(())
    }

    fn close_sessions(&self, nodes: &[NodeIndex]) -> usize {
        let is_listed =
            |peer: &&PeerStatistics| nodes.iter().any(|&node| peer.address == self.driver.get_address(node).into());
        get_node().peers().iter().filter(is_listed).count()
    }

    async fn start_scheduler(&'static self) -> Result<()> {
        self.driver.spawn(Scheduler::connect(self.driver, self.service.clone()).await?.run());
        Ok(())
    }

    fn start_probes(&self) {
        probe::start_worker_probes(self.driver);
    }

    async fn send_resident_calls(&'static self, class: Class, shard: NodeIndex, phase: Duration) {
        probe::send_resident_calls(self.driver, class, shard, phase).await;
    }

    fn record_totals(&self) {
        blob::record_blob_bytes();
    }

    fn read_gauges() -> Gauges {
        instance::read_gauges()
    }

    async fn stop(&self, reason: StopReason) {
        let (node, StopReason::RollingRestart { mode, grace_period }) = (get_node(), reason) else {
            return get_node().shutdown().await;
        };
        let session_count = node.statistics().session_count;
        let report = match mode {
            RestartMode::Drain => return node.drain().then(|()| node.shutdown()).await,
            RestartMode::Restart => node.shutdown_for_restart(grace_period).await,
            RestartMode::TakeOver => node.shutdown_for_successor(grace_period).await,
        };
        let (process, time) = (&self.driver.process, self.driver.now().as_secs_f64());
        let line = format!("{time:.3} {}: stopped with {session_count} sessions: {report:?}\n", process.name);
        let file = File::options().create(true).append(true).open(process.directory.join(RESTART_LOG_FILE));
        if let Err(error) = file.and_then(|mut file| file.write_all(line.as_bytes())) {
            self.driver.log(format_args!("cannot write {RESTART_LOG_FILE}: {error}"));
        }
    }
}
