//! Load generation, identical for every system. Any failed or incorrect operation fails the run.

use std::{any::Any, cell::RefCell, rc::Rc, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use procfs::process::{FDTarget, Process};
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use tokio::{
    task::{JoinHandle, JoinSet, spawn_local, yield_now},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    files::ScratchFile,
    metric::Latencies,
    pattern,
    process::StartBarrier,
    systems::{
        Client, NotServed, Operation, Target, Ticket,
        capnp::CapnpClient,
        floor_tcp::TcpClient,
        floor_udp::UdpClient,
        quinn::{QuinnClient, QuinnTicket},
        s2n_dc::DcClient,
        tarpc::BenchClient,
        tercet::TercetClient,
        tls::TlsTarget,
        tonic::TonicClient,
    },
};

const WARM_UP_DURATION: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_CONNECTS: usize = 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Load {
    pub peer_count: usize,
    pub operation: Operation,
    pub schedule: Schedule,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Schedule {
    /// Each peer keeps `concurrency` operations in flight. With `busy_poll` the generator never sleeps, so the host
    /// does not pay for waking it, as it would not for a peer on another machine.
    ClosedLoop { concurrency: usize, duration: Duration, busy_poll: bool },
    /// Each peer starts an operation every `interval`. Latency counts from the scheduled time.
    OpenLoop { interval: Duration, duration: Duration },
    /// The peers make their first contact at times spread evenly over `window`, and perform one operation each.
    FirstContact { window: Duration },
    /// Like `FirstContact`, but each peer had an earlier session with the host, which has closed.
    RepeatedContact { window: Duration },
    /// Each peer repeats a download until `duration` has passed. The bytes of those that are then unfinished count.
    Truncated { duration: Duration },
    /// Each generator makes `transfer_count` downloads of a tenth to all of the operation's bytes, from hosts with Zipf
    /// weights. It has one peer of each of `host_count` hosts for each concurrent download.
    Mesh { host_count: usize, transfer_count: usize },
    /// Like `OpenLoop`, but a peer's operations overlap, and those that are not served are left out.
    Overload { interval: Duration, duration: Duration },
    /// Each peer performs one operation, stays idle for `duration` and then makes a small call.
    Idle { duration: Duration },
}

/// The part of a load that one process generates.
#[derive(Clone, Serialize, Deserialize)]
pub struct Generator {
    pub load: Load,
    pub target: Target,
    pub thread_count: usize,
    pub peer_indexes: Vec<usize>,
    /// A background load is not measured, and its operations need not end.
    pub is_background: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    /// Completed calls, streams or references of each peer.
    pub operation_counts: Vec<u64>,
    pub byte_count: u64,
    pub latencies: Latencies,
    /// TCP connections that were open at the end of an idle period.
    pub idle_connection_count: usize,
}

impl Report {
    pub fn merge(mut self, other: Self) -> Self {
        self.operation_counts.extend(other.operation_counts);
        self.byte_count += other.byte_count;
        self.latencies.merge(&other.latencies);
        self.idle_connection_count += other.idle_connection_count;
        self
    }
}

impl Generator {
    /// Runs the load. Returns the report and the clients, which stay connected until they are dropped.
    pub async fn run(&self, barrier: StartBarrier) -> Result<(Report, Box<dyn Any>)> {
        let file = ScratchFile::prepare(self.load.operation)?;
        let result = self.run_on_target(barrier).await?;
        file.map(ScratchFile::check_content).transpose()?;
        Ok(result)
    }

    async fn run_on_target(&self, barrier: StartBarrier) -> Result<(Report, Box<dyn Any>)> {
        let ticket_count = self.peer_indexes.len() + 1;
        let create_dialers =
            |target: &TlsTarget| (0..ticket_count).map(|_| target.create_dialer()).collect::<Result<_>>();
        match &self.target {
            Target::Tercet(target) => {
                self.run_with::<TercetClient>(target.issue_tickets(self.peer_indexes[0], ticket_count).await?, barrier)
                    .await
            }
            Target::Tonic(target) => self.run_with::<TonicClient>(create_dialers(target)?, barrier).await,
            Target::Tarpc(target) => self.run_with::<BenchClient>(create_dialers(target)?, barrier).await,
            Target::Capnp(target) => self.run_with::<CapnpClient>(create_dialers(target)?, barrier).await,
            Target::Quinn(target) => {
                let tickets = (0..ticket_count).map(|_| QuinnTicket::bind(target, self.load.operation));
                self.run_with::<QuinnClient>(tickets.collect::<Result<_>>()?, barrier).await
            }
            Target::S2nDc(target) => self.run_with::<DcClient>(target.create_tickets(ticket_count)?, barrier).await,
            Target::TcpFloor(addresses) => {
                let tickets = addresses.iter().copied().cycle().skip(self.peer_indexes[0]).take(ticket_count);
                self.run_with::<TcpClient>(tickets.collect(), barrier).await
            }
            Target::UdpFloor(address) => {
                let tickets = try_join_all((0..ticket_count).map(|_| UdpClient::bind(*address))).await?;
                self.run_with::<UdpClient>(tickets, barrier).await
            }
        }
    }

    async fn run_with<C: Client>(
        &self,
        mut tickets: Vec<C::Ticket>,
        barrier: StartBarrier,
    ) -> Result<(Report, Box<dyn Any>)> {
        // The first contact of a process seeds random number generators on both sides, so an extra peer makes it.
        connect_client::<C>(tickets.pop().context("no ticket was prepared")?).await?;
        let recorder = Recorder::new(self.load.operation, tickets.len());
        if let Schedule::RepeatedContact { .. } = self.load.schedule {
            tickets = make_earlier_contacts::<C>(tickets).await?;
        }
        if let Schedule::FirstContact { window } | Schedule::RepeatedContact { window } = self.load.schedule {
            barrier.wait().await?;
            let clients = self.run_first_contacts::<C>(tickets, window, &recorder).await?;
            return Ok((recorder.report.take(), Box::new(clients)));
        }

        let clients = stream::iter(tickets).map(connect_client::<C>).buffered(MAX_CONCURRENT_CONNECTS);
        let clients: Vec<Rc<C>> = clients.try_collect().await?;
        if !self.is_background && !matches!(self.load.schedule, Schedule::Truncated { .. } | Schedule::Mesh { .. }) {
            let warm_up_recorder = Recorder::new(self.load.operation, clients.len());
            run_closed_loop(&clients, 1, WARM_UP_DURATION, &warm_up_recorder).await?;
        }
        barrier.wait().await?;
        match self.load.schedule {
            Schedule::ClosedLoop { concurrency, duration, busy_poll } => {
                let poller = busy_poll.then(spawn_busy_poller);
                run_closed_loop(&clients, concurrency, duration, &recorder).await?;
                poller.inspect(|poller| poller.abort());
            }
            Schedule::Truncated { duration } => {
                let initial_bytes = pattern::count_received_bytes();
                timeout(duration, run_closed_loop(&clients, 1, duration, &recorder)).await.ok().transpose()?;
                recorder.report.borrow_mut().byte_count = pattern::count_received_bytes() - initial_bytes;
            }
            Schedule::Mesh { host_count, transfer_count } => {
                self.run_mesh(&clients, host_count, transfer_count, &recorder).await?;
            }
            Schedule::OpenLoop { interval, duration } => {
                self.run_open_loop(&clients, interval, duration, &recorder).await?;
            }
            Schedule::Idle { duration } => {
                sleep(duration).await;
                recorder.report.borrow_mut().idle_connection_count = count_tcp_sockets()?;
                let recorder = Recorder { operation: Operation::SMALL_CALL, ..recorder.clone() };
                run_closed_loop(&clients, 1, Duration::ZERO, &recorder).await?;
            }
            Schedule::Overload { interval, duration } => {
                self.run_overload(&clients, interval, duration, &recorder).await?
            }
            Schedule::FirstContact { .. } | Schedule::RepeatedContact { .. } => {
                unreachable!("handled before connecting")
            }
        }
        Ok((recorder.report.take(), Box::new(clients)))
    }

    async fn run_first_contacts<C: Client>(
        &self,
        tickets: Vec<C::Ticket>,
        window: Duration,
        recorder: &Recorder,
    ) -> Result<Vec<C>> {
        let mut tasks = JoinSet::new();
        for (index, (ticket, start_time)) in tickets.into_iter().zip(self.spread_over(window)).enumerate() {
            let recorder = recorder.clone();
            tasks.spawn_local(async move {
                sleep_until(start_time).await;
                let client = C::connect(ticket).await?;
                recorder.execute(&client, index, start_time).await?;
                Ok(client)
            });
        }
        join_tasks(tasks).await
    }

    async fn run_open_loop<C: Client>(
        &self,
        clients: &[Rc<C>],
        interval: Duration,
        duration: Duration,
        recorder: &Recorder,
    ) -> Result<Vec<()>> {
        let mut tasks = JoinSet::new();
        for (index, (client, first_time)) in clients.iter().zip(self.spread_over(interval)).enumerate() {
            let (client, recorder) = (client.clone(), recorder.clone());
            tasks.spawn_local(async move {
                for round in 0..duration.div_duration_f64(interval) as u32 {
                    let start_time = first_time + interval * round;
                    sleep_until(start_time).await;
                    recorder.execute(&*client, index, start_time).await?;
                }
                Ok(())
            });
        }
        join_tasks(tasks).await
    }

    async fn run_mesh<C: Client>(
        &self,
        clients: &[Rc<C>],
        host_count: usize,
        transfer_count: usize,
        recorder: &Recorder,
    ) -> Result<Vec<()>> {
        let first_host = self.peer_indexes[0];
        let mut rng = SmallRng::seed_from_u64(first_host as u64);
        let weights =
            WeightedIndex::new((0..host_count).map(|index| 1.0 / ((first_host + index) % host_count + 1) as f64))?;
        let draw_transfer = |_| {
            let byte_count = (self.load.operation.count_bytes() as f64 / 10_f64.powf(rng.random())) as u64;
            (rng.sample(&weights), Recorder { operation: Operation::Download { byte_count }, ..recorder.clone() })
        };
        let transfers = RefCell::new(Vec::from_iter((0..transfer_count).map(draw_transfer)));
        let run_transfers = async |clients: &[Rc<C>]| {
            while let Some((index, recorder)) = { transfers.borrow_mut().pop() } {
                recorder.execute(&*clients[index], index, Instant::now()).await?;
            }
            Ok(())
        };
        try_join_all(clients.chunks(host_count).map(run_transfers)).await
    }

    async fn run_overload<C: Client>(
        &self,
        clients: &[Rc<C>],
        interval: Duration,
        duration: Duration,
        recorder: &Recorder,
    ) -> Result<()> {
        let (mut tasks, first_times) = (JoinSet::new(), Vec::from_iter(self.spread_over(interval)));
        for round in 0..duration.div_duration_f64(interval) as u32 {
            for (index, client) in clients.iter().cloned().enumerate() {
                let (start_time, recorder) = (first_times[index] + interval * round, recorder.clone());
                sleep_until(start_time).await;
                tasks.spawn_local(async move { recorder.execute(&*client, index, start_time).await });
            }
            while let Some(result) = tasks.try_join_next() {
                result?.map(drop).or_else(|error| error.downcast::<NotServed>().map(drop))?;
            }
        }
        Ok(())
    }

    /// Returns a time for each peer, such that those of all generators are evenly spaced over the next `window`.
    fn spread_over(&self, window: Duration) -> impl Iterator<Item = Instant> {
        let now = Instant::now();
        self.peer_indexes.iter().map(move |&index| now + window.mul_f64(index as f64 / self.load.peer_count as f64))
    }
}

/// Executes operations and accumulates their report.
#[derive(Clone)]
struct Recorder {
    operation: Operation,
    report: Rc<RefCell<Report>>,
}

impl Recorder {
    fn new(operation: Operation, client_count: usize) -> Self {
        let report = Report { operation_counts: vec![0; client_count], ..Report::default() };
        Self { operation, report: Rc::new(report.into()) }
    }

    /// Executes one operation whose latency counts from `start_time`, and returns its completion time.
    async fn execute(&self, client: &impl Client, client_index: usize, start_time: Instant) -> Result<Instant> {
        client.execute(self.operation, rand::random::<u32>().into()).await?;
        let end_time = Instant::now();
        let mut report = self.report.borrow_mut();
        report.operation_counts[client_index] += self.operation.count_items();
        report.byte_count += self.operation.count_bytes();
        report.latencies.record(end_time - start_time);
        Ok(end_time)
    }
}

/// Keeps the runtime from sleeping.
pub fn spawn_busy_poller() -> JoinHandle<()> {
    spawn_local(stream::repeat(()).for_each(|()| yield_now()))
}

/// Connects and makes one call, since some systems connect lazily.
async fn connect_client<C: Client>(ticket: C::Ticket) -> Result<Rc<C>> {
    let client = C::connect(ticket).await?;
    client.execute(Operation::SMALL_CALL, 0).await?;
    Ok(Rc::new(client))
}

/// Lets each peer contact the host and leave, and returns the tickets for its next contact.
async fn make_earlier_contacts<C: Client>(tickets: Vec<C::Ticket>) -> Result<Vec<C::Ticket>> {
    let mut next_tickets = Vec::new();
    for ticket in tickets {
        next_tickets.push(ticket.renew().await?);
        connect_client::<C>(ticket).await?;
    }
    for ticket in &next_tickets {
        ticket.wait_until_closed().await;
    }
    sleep(WARM_UP_DURATION).await;
    Ok(next_tickets)
}

/// Runs `concurrency` loops on each client. Each loop performs at least one operation.
async fn run_closed_loop<C: Client>(
    clients: &[Rc<C>],
    concurrency: usize,
    duration: Duration,
    recorder: &Recorder,
) -> Result<Vec<()>> {
    let end_time = Instant::now() + duration;
    let mut tasks = JoinSet::new();
    for (index, client) in clients.iter().enumerate().cycle().take(clients.len() * concurrency) {
        let (client, recorder) = (client.clone(), recorder.clone());
        tasks.spawn_local(async move {
            while recorder.execute(&*client, index, Instant::now()).await? < end_time {}
            Ok(())
        });
    }
    join_tasks(tasks).await
}

/// Returns the results of all `tasks`, or the first error.
pub async fn join_tasks<T: 'static>(mut tasks: JoinSet<Result<T>>) -> Result<Vec<T>> {
    stream::poll_fn(|context| tasks.poll_join_next(context)).map(|result| result?).try_collect().await
}

/// Counts this process's TCP sockets, as the kernel reports them.
fn count_tcp_sockets() -> Result<usize> {
    let process = Process::myself()?;
    let sockets = [process.tcp()?, process.tcp6().unwrap_or_default()].concat();
    let is_tcp = |inode| sockets.iter().any(|socket| socket.inode == inode);
    Ok(process.fd()?.flatten().filter(|fd| matches!(fd.target, FDTarget::Socket(inode) if is_tcp(inode))).count())
}
