//! The processes of the demonstration.
//!
//! A process reads its [`Setup`] from standard input, prints the URI of its object, and exits when its input ends.
//! URIs contain secrets, so they stay off the command line.

use std::{path::PathBuf, process::Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use tercet::{Node, Uri};
use tercet_check::NodeName;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, Command},
};

use crate::{
    app::{
        ConcatenatingWorker, DiskShard, History, RecordedShard, RoundRobinScheduler, SchedulerRef, ShardRef, WorkerRef,
    },
    layout::HISTORY_DIRECTORY,
};

/// How to reach the object of a process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contact {
    name: NodeName,
    uri: String,
}

impl Contact {
    pub fn parse_uri(&self) -> Result<Uri> {
        Ok(self.uri.parse()?)
    }
}

/// The object that a process hosts.
#[derive(Clone, Serialize, Deserialize)]
pub enum Service {
    Shard,
    Worker,
    Scheduler { shards: Vec<Contact>, workers: Vec<Contact> },
}

#[derive(Serialize, Deserialize)]
struct Setup {
    name: NodeName,
    service: Service,
}

/// Starts the processes, each with a new identity. Identity 0 is the caller's.
pub struct Spawner {
    pub directory: PathBuf,
    pub process_count: u32,
}

/// A running process. Dropping it kills the process.
pub struct Process {
    child: Child,
    pub contact: Contact,
}

impl Spawner {
    /// Starts `count` processes, and waits until each serves.
    pub async fn spawn_processes(&mut self, service: &Service, count: usize) -> Result<Vec<Process>> {
        let mut processes = Vec::new();
        for _ in 0..count {
            processes.push(self.spawn_process(service.clone()).await?);
        }
        Ok(processes)
    }

    async fn spawn_process(&mut self, service: Service) -> Result<Process> {
        self.process_count += 1;
        let name = NodeName { identity: self.process_count, incarnation: 0 };
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("demo-node").arg(&self.directory).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.kill_on_drop(true).spawn().context("cannot start a process")?;
        let line = serde_json::to_string(&Setup { name, service })? + "\n";
        child.stdin.as_mut().expect("standard input is a pipe").write_all(line.as_bytes()).await?;
        let mut output = BufReader::new(child.stdout.take().expect("standard output is a pipe")).lines();
        let uri = output.next_line().await?.context("a process ended before it published its object")?;
        Ok(Process { child, contact: Contact { name, uri } })
    }
}

impl Process {
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let pid = self.child.id().and_then(|id| Pid::from_raw(id as i32)).context("the process has ended")?;
        Ok(kill_process(pid, signal)?)
    }

    /// Ends the process with SIGKILL.
    pub async fn kill(mut self) -> Result<()> {
        Ok(self.child.kill().await?)
    }

    /// Closes the process's input, and waits until it has exited.
    pub async fn stop(mut self) -> Result<()> {
        let status = self.child.wait().await?;
        ensure!(status.success(), "process {} ended with {status}", self.contact.name);
        Ok(())
    }
}

/// The main function of a process whose files are in `directory`.
#[tokio::main(flavor = "current_thread")]
pub async fn run_process(directory: PathBuf) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let mut input = BufReader::new(tokio::io::stdin()).lines();
    let Setup { name, service } = serde_json::from_str(&input.next_line().await?.context("standard input is empty")?)?;
    let node = Node::bind("127.0.0.1:0").await?;
    let history = History::create(&directory.join(HISTORY_DIRECTORY), name, &node)?;
    let uri = match service {
        Service::Shard => {
            let shard = DiskShard::open(&directory.join(format!("shard-{}", name.identity)), history.clone()).await?;
            node.publish("shard", &ShardRef::new(&node, shard))?
        }
        Service::Worker => {
            node.publish("worker", &WorkerRef::new(&node, ConcatenatingWorker { history: history.clone() }))?
        }
        Service::Scheduler { shards, workers: contacts } => {
            let mut workers = Vec::new();
            for contact in contacts {
                workers.push((contact.name, node.connect(&contact.parse_uri()?).await?));
            }
            let scheduler = RoundRobinScheduler::new(connect_shards(&history, &shards).await?, workers)?;
            node.publish("scheduler", &SchedulerRef::new(&node, scheduler))?
        }
    };
    println!("{}", uri.expose());
    input.next_line().await?;
    history.finish().await;
    node.shutdown().await;
    Ok(())
}

/// Connects to the shard of each of `contacts`.
pub async fn connect_shards(history: &History, contacts: &[Contact]) -> Result<Vec<RecordedShard>> {
    let mut shards = Vec::new();
    for contact in contacts {
        shards.push(history.connect_shard(contact.name, &contact.parse_uri()?).await?);
    }
    Ok(shards)
}
