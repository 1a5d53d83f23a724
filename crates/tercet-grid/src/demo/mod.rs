//! The demonstration: a `tercet-build` cluster compiles Lua, with a paused worker and killed schedulers.

mod project;

use std::{num::NonZeroU16, path::Path, time::Duration};

use anstream::println;
use anyhow::Result;
use futures_util::future::try_join_all;
use rustix::process::Signal;
use tercet::Node;
use tercet_build::{
    Client,
    cluster::{Cluster, ClusterSize, Process, list_uri_files},
    role::{Role, load_uris, watch_termination},
};
use tokio::{process::Command, time::Instant};

use crate::{
    layout::HISTORY_DIRECTORY,
    report::{Verdict, describe_check},
};
use project::{Builder, JobCounts};

const CLUSTER_SIZE: ClusterSize = ClusterSize {
    shard_count: NonZeroU16::new(3).unwrap(),
    worker_count: NonZeroU16::new(8).unwrap(),
    scheduler_count: NonZeroU16::new(2).unwrap(),
};
const SCHEDULER_OUTAGE: Duration = Duration::from_secs(3);

/// Runs the demonstration in a temporary directory.
#[tokio::main(flavor = "current_thread")]
pub async fn run_demonstration() -> Result<Verdict> {
    let (termination, directory) = (watch_termination()?, tempfile::TempDir::with_prefix("tercet-grid-")?);
    tokio::select! {
        () = termination => Ok(Verdict::Void),
        counts = run_cluster(directory.path()) => judge_run(counts?, &directory.path().join(HISTORY_DIRECTORY)),
    }
}

/// The main function of a process of the demonstration's cluster.
#[tokio::main(flavor = "current_thread")]
pub async fn run_process(role: Role) -> Result<()> {
    role.serve().await
}

async fn run_cluster(directory: &Path) -> Result<JobCounts> {
    let ClusterSize { shard_count, worker_count, scheduler_count } = CLUSTER_SIZE;
    println!(
        "Starting {scheduler_count} schedulers, {worker_count} workers and {shard_count} shards in {directory:?}."
    );
    println!("Each job hands a worker read-only references to its inputs and a writable one for its output.\n");
    let program = std::env::current_exe()?;
    let create_command = |role: &str| {
        let mut command = Command::new(&program);
        command.args(["demo-node", role, "--history-directory"]).arg(directory.join(HISTORY_DIRECTORY));
        command
    };
    let mut cluster = Cluster::start(directory, CLUSTER_SIZE, create_command).await?;
    let [shards, schedulers] = [&cluster.shards, &cluster.schedulers].map(|role| load_uris(&list_uri_files(role)));
    let node = Node::builder().start().await?;
    let builder = Builder::new(Client::connect(&node, &shards?, &schedulers?).await?, directory);
    tokio::select! {
        biased;
        never = print_progress(&builder) => never,
        result = run_builds(&builder, &mut cluster) => result?,
    }
    let counts = builder.counts();
    node.shutdown().await;
    cluster.stop().await?;
    Ok(counts)
}

async fn run_builds(builder: &Builder<'_>, cluster: &mut Cluster) -> Result<()> {
    println!("  ** Building Lua 5.2.");
    builder.build_lua("5.2").await?;

    println!("  ** Building Lua 5.3 with a paused worker (SIGSTOP). Its jobs are revoked and reassigned.");
    cluster.workers[0].send_signal(Signal::STOP)?;
    builder.build_lua("5.3").await?;
    println!("  ** Resuming the worker. The shards refuse its revoked references.");
    cluster.workers[0].send_signal(Signal::CONT)?;

    println!("  ** Building Lua 5.4.");
    let interrupt_schedulers = async {
        builder.wait_for_job().await;
        println!("  ** Killing every scheduler (SIGKILL). Running jobs continue without them.");
        cluster.schedulers.iter().try_for_each(|scheduler| scheduler.send_signal(Signal::KILL))?;
        tokio::time::sleep(SCHEDULER_OUTAGE).await;
        println!("  ** Restarting the schedulers.");
        try_join_all(cluster.schedulers.iter_mut().map(Process::restart)).await
    };
    tokio::try_join!(builder.build_lua("5.4"), interrupt_schedulers)?;
    Ok(())
}

async fn print_progress(builder: &Builder<'_>) -> ! {
    println!("time  finished jobs  reassigned  outlived scheduler");
    let (start, mut seconds) = (Instant::now(), 0);
    loop {
        seconds += 1;
        tokio::time::sleep_until(start + Duration::from_secs(seconds)).await;
        let JobCounts { total, reassigned, survived } = builder.counts();
        println!("{seconds:>2} s  {total:>13}  {reassigned:>10}  {survived:>18}");
    }
}

fn judge_run(JobCounts { total, reassigned, survived }: JobCounts, history_directory: &Path) -> Result<Verdict> {
    tercet_check::seal_directory(history_directory)?;
    let options = tercet_check::Options { shared_clock: true, ..Default::default() };
    let check = tercet_check::check_directory(history_directory, &options)?;
    println!(
        "\nOf {total} jobs, {survived} finished after their scheduler was killed, and {reassigned} were reassigned."
    );
    println!("{}", describe_check(&check.counts));
    check.violations.iter().for_each(|violation| println!("Violation: {violation}"));
    let verdict = match check.verdict {
        tercet_check::Verdict::Pass if survived > 0 && reassigned > 0 => Verdict::Pass,
        tercet_check::Verdict::Inconclusive => Verdict::Void,
        _ => Verdict::Fail,
    };
    println!("Verdict: {verdict} ({} violations)", check.violation_count);
    Ok(verdict)
}
