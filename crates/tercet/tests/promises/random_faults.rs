//! Random calls, gifts, releases and revocations under random faults, judged by the history checker.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tercet::{Bytes, CallError, Config, Context, Paths, RejectReason, Remote, Revoker};
use tercet_check::{CallId, Event, GiftId, NodeName, ObjectId, Options, Outcome, Recorder, ReferenceId, Verdict};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::network::Conditions;
use crate::peer::{Peer, wait_for, wait_until};
use crate::store::create_padding;

const MEMBER_COUNT: usize = 4;
const TIMEOUT: Duration = Duration::from_millis(800);

#[tercet::interface]
trait Recorded {
    /// Returns the reply digest.
    async fn run_call(&self, context: Context, call: CallId, padding: Bytes) -> u32;
    async fn receive_gift(&self, id: u64, reference: RecordedRef);
}

/// The one object of a node. Its ID is the node's index.
struct RecordedObject {
    node_index: usize,
    recorder: Arc<Recorder>,
    received_gifts: mpsc::UnboundedSender<Holding>,
}

impl Recorded for RecordedObject {
    async fn run_call(&self, context: Context, call: CallId, padding: Bytes) -> u32 {
        let (object, digest) = (ObjectId(self.node_index as u64), padding.len() as u32);
        let reply_digest = (call.reference.0 as u32) << 16 | call.position;
        self.recorder.record(Event::Refuse { call_count: context.node().statistics().counters.calls_refused });
        self.recorder.record(Event::Run { call, object, digest, reply_digest: Some(reply_digest) });
        reply_digest
    }

    async fn receive_gift(&self, id: u64, reference: RecordedRef) {
        // After the run has ended, a late gift is just released.
        self.received_gifts.send(Holding::new(self.node_index, id, reference)).ok();
    }
}

/// A reference and the index of the node that holds it.
struct Holding {
    holder: usize,
    next_call: CallId,
    reference: RecordedRef,
}

impl Holding {
    fn new(holder: usize, id: u64, reference: RecordedRef) -> Self {
        Self { holder, next_call: CallId { reference: ReferenceId(id), position: 0 }, reference }
    }
}

struct Workload<'a> {
    peers: &'a [Peer],
    recorders: Vec<Arc<Recorder>>,
    /// The first `MEMBER_COUNT` squared are each node's references to each node, and are never released.
    holdings: Vec<Holding>,
    revokers: Vec<(usize, GiftId, Revoker)>,
    received_gifts: mpsc::UnboundedReceiver<Holding>,
    tasks: JoinSet<()>,
    random: SmallRng,
}

impl<'a> Workload<'a> {
    async fn connect_peers(peers: &'a [Peer], recorders: Vec<Arc<Recorder>>, seed: u64) -> Self {
        let (sender, received_gifts) = mpsc::unbounded_channel();
        let mut holdings = Vec::new();
        for (node_index, host) in peers.iter().enumerate() {
            let (recorder, object) = (recorders[node_index].clone(), ObjectId(node_index as u64));
            recorder.record(Event::Create { object });
            let local =
                RecordedRef::new(&host.node, RecordedObject { node_index, recorder, received_gifts: sender.clone() });
            let uri = host.node.publish("recorded", &local).unwrap();
            for (holder, peer) in peers.iter().enumerate() {
                let holding = Holding::new(holder, holdings.len() as u64, peer.node.connect(&uri).await.unwrap());
                recorders[holder].record(Event::Acquire { reference: holding.next_call.reference, object });
                holdings.push(holding);
            }
        }
        let (tasks, random) = (JoinSet::new(), SmallRng::seed_from_u64(seed));
        Self { peers, recorders, holdings, revokers: Vec::new(), received_gifts, tasks, random }
    }

    async fn run_steps(mut self) {
        for step in 100..4100 {
            while let Ok(holding) = self.received_gifts.try_recv() {
                self.accept_gift(holding);
            }
            let index = self.random.random_range(0..self.holdings.len());
            match self.random.random_range(0..200) {
                0 => self.inject_fault().await,
                1..6 => self.revoke_gift(),
                6..36 => self.give_reference(index, GiftId(step)),
                36..76 if index >= MEMBER_COUNT * MEMBER_COUNT => drop(self.holdings.swap_remove(index)),
                _ => self.make_call(index),
            }
            if step % 3 == 0 {
                sleep(Duration::from_millis(1)).await;
            }
        }
        wait_for("every operation has ended", self.tasks.join_all()).await;
    }

    /// Records the event, if any, that `operation` returns.
    fn spawn_operation(&mut self, node_index: usize, operation: impl Future<Output = Option<Event>> + Send + 'static) {
        let recorder = self.recorders[node_index].clone();
        self.tasks.spawn(async move { operation.await.into_iter().for_each(|event| recorder.record(event)) });
    }

    fn make_call(&mut self, index: usize) {
        let Holding { holder, next_call: call, ref reference, .. } = self.holdings[index];
        let max_length = if self.random.random_bool(0.02) { 300_000 } else { 400 };
        let (digest, deadline_ms) = (self.random.random_range(0..max_length), TIMEOUT.as_millis() as u32);
        self.recorders[holder].record(Event::Send { call, method: 0, digest, deadline_ms, streaming: false });
        let reply = reference.run_call(call, create_padding(digest.into())).timeout(TIMEOUT);
        self.holdings[index].next_call.position += 1;
        // A refusal breaks the reference, so only gifts, which are replaced all the time, have detached calls.
        if index >= MEMBER_COUNT * MEMBER_COUNT && self.random.random_bool(0.1) {
            let end = |error| Event::End { call, outcome: convert_outcome(Err(error)) };
            return self.recorders[holder].record(reply.detach().map_or_else(end, |()| Event::Detach { call }));
        }
        self.spawn_operation(holder, async move { Some(Event::End { call, outcome: convert_outcome(reply.await) }) });
    }

    fn give_reference(&mut self, index: usize, gift: GiftId) {
        self.make_call(index);
        let Holding { holder, next_call, ref reference, .. } = self.holdings[index];
        let (mut reference, recipient) = (reference.clone(), self.random.random_range(0..MEMBER_COUNT));
        if self.random.random_bool(0.2) {
            let revoker;
            (reference, revoker) = reference.revocable();
            self.revokers.push((holder, gift, revoker));
        }
        self.recorders[holder].record(Event::Give {
            gift,
            reference: next_call.reference,
            recipient: get_name(recipient),
        });
        drop(self.holdings[recipient * MEMBER_COUNT + holder].reference.receive_gift(gift.0, reference));
    }

    fn accept_gift(&mut self, holding: Holding) {
        let (holder, id, reference) = (holding.holder, holding.next_call.reference, holding.reference.clone());
        let gift = GiftId(id.0);
        self.recorders[holder].record(Event::Receive { gift, reference: id });
        self.spawn_operation(holder, async move {
            _ = reference.ready().await;
            let confirmed = !reference.has_failed_handoff();
            Some(Event::Settle { gift, confirmed })
        });
        self.holdings.push(holding);
        self.make_call(self.holdings.len() - 1);
    }

    fn revoke_gift(&mut self) {
        if let Some((giver, gift, revoker)) = self.revokers.pop() {
            self.spawn_operation(giver, async move { revoker.revoke().await.ok().map(|()| Event::Revoke { gift }) });
        }
    }

    async fn inject_fault(&mut self) {
        let source_index = self.random.random_range(0..MEMBER_COUNT);
        let (source, destination) = (&self.peers[source_index], self.peers.choose(&mut self.random).unwrap());
        let (link, duration) = (source.get_link_to(destination), TIMEOUT.mul_f64(self.random.random_range(0.1..2.0)));
        let jitter = Duration::from_millis(20);
        let mut pause = None;
        match self.random.random_range(0..8) {
            0 => source.network.reset_connections(),
            1 => pause = Some((source.pause_node().await, Instant::now())),
            2 => link.set_conditions(Conditions::HELD),
            3 => link.set_conditions(Conditions::UDP_BLOCKED),
            4 | 5 => link.set_conditions(Conditions::CUT),
            _ => link.set_conditions(Conditions {
                jitter,
                datagram_loss: 0.2,
                datagram_duplication: 0.2,
                ..Conditions::HEALTHY
            }),
        }
        self.spawn_operation(source_index, async move {
            sleep(duration).await;
            link.set_conditions(Conditions::HEALTHY);
            pause.map(|(_resume_sender, start)| Event::Pause { duration_us: start.elapsed().as_micros() as u64 })
        });
    }
}

fn convert_outcome(result: Result<u32, CallError>) -> Outcome {
    match result {
        Ok(reply_digest) => Outcome::Result(reply_digest),
        Err(CallError::NotExecuted(RejectReason::Expired { .. })) => Outcome::Expired,
        Err(CallError::NotExecuted(RejectReason::Overloaded { .. })) => Outcome::Overloaded,
        Err(CallError::NotExecuted(_)) => Outcome::NotExecuted,
        Err(CallError::OutcomeUnknown(_)) => Outcome::Unknown,
    }
}

fn get_name(node_index: usize) -> NodeName {
    NodeName { identity: node_index as u32, incarnation: 0 }
}

async fn check_seed(seed: u64) -> tercet_check::Counts {
    let config = Config {
        handoff_timeout: 2 * TIMEOUT,
        certificate_ttl: 2 * TIMEOUT,
        lease_duration: if seed % 4 == 3 { TIMEOUT } else { 5 * TIMEOUT },
        paths: if seed % 3 == 1 { Paths::TcpOnly } else { Paths::Auto },
        ..Config::default()
    };
    let options = Options { handoff_timeout: config.handoff_timeout, shared_clock: true, ..Options::default() };
    let peers = Peer::start_configured_group::<MEMBER_COUNT>(config).await;
    let directory = tempfile::tempdir().unwrap();
    let create_recorder = |index| Arc::new(Recorder::create(directory.path(), get_name(index)).unwrap());
    let recorders: Vec<_> = (0..MEMBER_COUNT).map(create_recorder).collect();
    Workload::connect_peers(&peers, recorders.clone(), seed).await.run_steps().await;

    let is_drained = |peer: &Peer| {
        let statistics = peer.node.statistics();
        statistics.session_count
            + statistics.retained_session_count
            + statistics.incoming_call_count
            + statistics.buffered_bytes
            == 0
    };
    wait_until(&format!("the tables of seed {seed} are empty"), || peers.iter().all(is_drained)).await;
    recorders.iter().for_each(|recorder| recorder.record(Event::Exit));
    tercet_check::seal_directory(directory.path()).unwrap();
    let report = tercet_check::check_directory(directory.path(), &options).unwrap();
    assert_eq!(report.verdict, Verdict::Pass, "seed {seed}: {report}");
    report.counts
}

/// `TERCET_FIRST_SEED` selects other workloads. Real sockets make the timing differ between runs of one seed.
#[tokio::test]
async fn histories_under_random_faults_have_no_violation() {
    let first_seed = std::env::var("TERCET_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (mut counts, other_counts) = tokio::join!(check_seed(first_seed), check_seed(first_seed + 1));
    counts += other_counts;
    println!("{counts}");
    assert!(counts.results > 0 && counts.order_races > 0 && counts.revocations > 0);
}
