//! What runs inside each process of a workload run.
//!
//! A [`scheduler`] follows its [`schedule`] and gives references to the objects of a [`shard`] to a [`worker`]. Every
//! operation on such a reference goes through [`reference`], which records the history and checks the replies.
//!
//! The tasks of a scheduler or a worker share one thread. An event and the action that it records are therefore in the
//! same order whenever no `await` separates them. A shard can have several threads, but only one task at a time uses
//! a reference that it holds.

pub mod artifact;
mod behavior;
pub mod driver;
pub mod history;
pub mod interface;
mod link;
mod probe;
mod reference;
mod regift;
pub mod runtime;
pub mod schedule;
mod scheduler;
mod service;
pub mod shard;
mod timer;
pub mod traffic;
pub mod worker;

use std::path::Path;

use anyhow::Result;

use self::{driver::Driver, schedule::WorkRates, scheduler::Scheduler};
use crate::{
    launch::{NodeProcess, StopReason},
    plan::{Plan, Role},
};

/// Writes the part of the schedule that depends on every job to `directory`, so that no node has to compute it.
pub fn save_work_rates(plan: &Plan, directory: &Path) -> Result<()> {
    WorkRates::compute(plan).save(directory)
}

/// Runs the node of `process` until the run ends.
pub fn run_node(process: NodeProcess) -> Result<()> {
    match process.plan.baseline {
        Some(baseline) => baseline.run_node(process),
        None => runtime::start_runtime(&process.plan, process.index)?.block_on(serve_role(process)),
    }
}

async fn serve_role(process: NodeProcess) -> Result<()> {
    let driver = Driver::start(process).await?;
    let service = service::publish_service(driver)?;
    probe::serve_plain_tcp(driver).await?;
    driver.process.wait_for_peers().await;

    if driver.role() == Role::Scheduler {
        let scheduler = Scheduler::connect(driver, service).await?;
        driver.spawn(scheduler.run());
    }
    probe::start_worker_probes(driver);
    driver.start_clock().await?;
    match driver.drain().await {
        StopReason::EndOfRun => driver.exit().await,
        // The records stay open, so whatever the shutdown cuts off is scored as after a kill.
        StopReason::RollingRestart => {
            driver.node().drain().await;
            driver.node().shutdown().await;
        }
    }
    Ok(())
}
