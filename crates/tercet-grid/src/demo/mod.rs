//! The demonstration: the application in `app` on separate processes, with a paused worker and killed schedulers.

mod client;
mod process;

use std::{path::Path, time::Duration};

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use rand::{SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use tercet::{Config, Node};
use tokio::time::{Instant, sleep_until};

use crate::{
    app::History,
    layout::HISTORY_DIRECTORY,
    report::{Verdict, describe_check},
};
use client::{Client, Progress};
pub use process::run_process;
use process::{Process, Service, Spawner, connect_shards};

const SHARD_COUNT: usize = 3;
const WORKER_COUNT: usize = 8;
const SCHEDULER_COUNT: usize = 2;
const SOURCE_COUNT: usize = 60;
const JOB_COUNT: usize = 300;
const JOB_INTERVAL: Duration = Duration::from_millis(50);

/// Runs the demonstration in a temporary directory.
#[tokio::main(flavor = "current_thread")]
pub async fn run_demonstration() -> Result<Verdict> {
    let directory = tempfile::TempDir::with_prefix("tercet-grid-")?;
    tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => Ok(Verdict::Void),
        progress = run_grid(directory.path()) => judge_run(progress?, &directory.path().join(HISTORY_DIRECTORY)),
    }
}

async fn run_grid(directory: &Path) -> Result<Progress> {
    println!(
        "Starting {SCHEDULER_COUNT} schedulers, {WORKER_COUNT} workers and {SHARD_COUNT} shards, one process each."
    );
    let mut spawner = Spawner { directory: directory.to_owned(), process_count: 0 };
    let shards = spawner.spawn_processes(&Service::Shard, SHARD_COUNT).await?;
    let workers = spawner.spawn_processes(&Service::Worker, WORKER_COUNT).await?;
    let list_contacts = |processes: &[Process]| Vec::from_iter(processes.iter().map(|process| process.contact.clone()));

    // The only calls that remain at the end are those to the killed schedulers.
    let node = Node::builder().config(Config { shutdown_timeout: Duration::ZERO, ..Config::default() }).start().await?;
    let history = History::create(&directory.join(HISTORY_DIRECTORY), Default::default(), &node)?;
    let mut client = Client::new(connect_shards(&history, &list_contacts(&shards)).await?);
    let mut rng = StdRng::seed_from_u64(1);
    client.upload_sources(&directory.join("sources"), SOURCE_COUNT, &mut rng).await?;
    println!("Uploaded {SOURCE_COUNT} source files to the shards' directories in {directory:?}.");
    println!("Each job hands a worker read-only references to its inputs and a writable one for its output.\n");

    let service = Service::Scheduler { shards: list_contacts(&shards), workers: list_contacts(&workers) };
    let mut script = Script { spawner, service, node: &node, client: &client, start: Instant::now() };
    let (client, start) = (script.client, script.start);
    let jobs = join_all((0..JOB_COUNT).map(|index| {
        let rng = StdRng::from_rng(&mut rng);
        async move {
            sleep_until(start + JOB_INTERVAL * index as u32).await;
            client.run_job(index, rng).await;
        }
    }));
    let (schedulers, _) = tokio::select! {
        result = async { tokio::try_join!(script.inject_faults(&workers[0]), async { Ok(jobs.await) }) } => result?,
        never = print_progress(client, start) => never,
    };

    history.finish().await;
    node.shutdown().await;
    for processes in [schedulers, workers, shards] {
        try_join_all(processes.into_iter().map(Process::stop)).await?;
    }
    Ok(client.progress.take())
}

/// Starts the schedulers and injects the faults.
struct Script<'a> {
    spawner: Spawner,
    service: Service,
    node: &'a Node,
    client: &'a Client,
    start: Instant,
}

impl Script<'_> {
    /// Returns the schedulers that run at the end.
    async fn inject_faults(&mut self, worker: &Process) -> Result<Vec<Process>> {
        let schedulers = self.start_schedulers().await?;
        self.announce_at(1.5, "Pausing a worker (SIGSTOP). Its jobs will time out, be revoked and be reassigned.")
            .await;
        worker.send_signal(Signal::STOP)?;
        self.announce_at(6.5, "Resuming the worker. The shards refuse its revoked references.").await;
        worker.send_signal(Signal::CONT)?;
        self.announce_at(9.5, "Killing every scheduler (SIGKILL). Running jobs continue without them.").await;
        try_join_all(schedulers.into_iter().map(Process::kill)).await?;
        self.client.schedulers.send_replace(Vec::new());
        self.announce_at(12.5, "Starting new schedulers.").await;
        self.start_schedulers().await
    }

    async fn start_schedulers(&mut self) -> Result<Vec<Process>> {
        let processes = self.spawner.spawn_processes(&self.service, SCHEDULER_COUNT).await?;
        let mut schedulers = Vec::new();
        for process in &processes {
            schedulers.push(self.node.connect(&process.contact.parse_uri()?).await?);
        }
        self.client.schedulers.send_replace(schedulers);
        Ok(processes)
    }

    async fn announce_at(&self, seconds: f64, message: &str) {
        sleep_until(self.start + Duration::from_secs_f64(seconds)).await;
        println!("  ** {message}");
    }
}

async fn print_progress(client: &Client, start: Instant) -> ! {
    println!("time  submitted  verified  reassigned  outlived scheduler");
    let mut seconds = 0;
    loop {
        seconds += 1;
        sleep_until(start + Duration::from_secs(seconds)).await;
        let Progress { submitted, verified, reassigned, survived, .. } = *client.progress.borrow();
        println!("{seconds:>2} s  {submitted:>9}  {verified:>8}  {reassigned:>10}  {survived:>18}");
    }
}

fn judge_run(progress: Progress, history_directory: &Path) -> Result<Verdict> {
    tercet_check::seal_directory(history_directory)?;
    let options = tercet_check::Options { shared_clock: true, ..Default::default() };
    let check = tercet_check::check_directory(history_directory, &options)?;
    let Progress { submitted, verified, failed, reassigned, survived, verified_bytes } = progress;
    println!(
        "\n{verified} of {submitted} outputs ({} MiB) were read back and match their inputs.",
        verified_bytes >> 20
    );
    println!("{survived} jobs finished after their scheduler was killed, and {reassigned} were reassigned.");
    println!("{}", describe_check(&check.counts));
    check.violations.iter().for_each(|violation| println!("Violation: {violation}"));
    let verdict = match check.verdict {
        tercet_check::Verdict::Pass if failed == 0 && survived > 0 => Verdict::Pass,
        tercet_check::Verdict::Inconclusive if failed == 0 => Verdict::Void,
        _ => Verdict::Fail,
    };
    println!("Verdict: {verdict} ({} violations)", check.violation_count);
    Ok(verdict)
}
