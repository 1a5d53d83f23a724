//! References that are older or more numerous than those of the scenario `restarts`, with the default configuration.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet::{
    Config, Context, Node, NodeId, NodeKey, Reconnecting, ReferenceError, ReferenceState, Remote, ReplicaSet, Uri,
};
use tercet_check::NodeName;
use tokio::time::{Instant, sleep};

use super::tests::run_simulation;
use super::{Network, Process};
use crate::random::Random;
use crate::workload::{Environment, Observation, Plan, Scale, Scenario, to_address};

const SECOND: Duration = Duration::from_secs(1);
const LOAD_DURATION: Duration = Duration::from_millis(20);
const HOST: usize = 0;
const HOLDER_COUNT: usize = 3;

#[tercet::interface]
trait Item {
    async fn get_key(&self) -> u64;
    async fn open_item(&self, context: Context, key: u64) -> ItemRef;
}

#[tercet::interface]
trait Inbox {
    async fn put_item(&self, item: ItemRef);
}

impl Inbox for Arc<Mutex<Vec<ItemRef>>> {
    async fn put_item(&self, item: ItemRef) {
        item.ready().await.unwrap();
        self.lock().push(item);
    }
}

struct StoredItem {
    key: u64,
}

impl Item for StoredItem {
    async fn get_key(&self) -> u64 {
        self.key
    }

    async fn open_item(&self, context: Context, key: u64) -> ItemRef {
        context.node().load_persistent(key.into()).await.unwrap()
    }
}

/// One host of persistent objects, and its holders.
struct Fixture {
    plan: Plan,
    network: Arc<Mutex<Network>>,
    origin: Instant,
    start_count: u32,
    /// The object whose loads fail.
    damaged_key: Option<u64>,
    /// The `introduction_filter` of each node accepts these nodes, and those that they introduce.
    trusted_ids: Option<Arc<Mutex<Vec<NodeId>>>>,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let mut plan = Plan::generate(
            Scenario::Stampede,
            seed,
            Scale { worker_count: HOLDER_COUNT, duration: SECOND, rate_factor: 1 },
        );
        plan.nodes.iter_mut().for_each(|node| node.link.bottleneck = None);
        plan.restarts.disk.max_latency = SECOND / 500;
        Self {
            network: Arc::new(Mutex::new(Network::new(&plan))),
            plan,
            origin: Instant::now(),
            start_count: 0,
            damaged_key: None,
            trusted_ids: None,
        }
    }

    async fn start_node(&mut self, index: usize) -> (Node, Arc<Process>) {
        self.start_count += 1;
        let name = NodeName { identity: index as u32, incarnation: self.start_count };
        let process = Arc::new(Process::new(name, self.plan.nodes[index], self.network.clone(), self.origin));
        let mut builder = Node::builder().platform(process.clone()).key(NodeKey::from_bytes([index as u8; 32]));
        if let Some(ids) = self.trusted_ids.clone() {
            builder = builder.introduction_filter(move |introduction| {
                introduction.giver.into_iter().chain([introduction.peer]).any(|id| ids.lock().contains(&id))
            });
        }
        if index == HOST {
            let damaged_key = self.damaged_key;
            builder = builder.state_directory("state").object_loader(move |node, key| async move {
                sleep(LOAD_DURATION).await;
                let key =
                    key.as_bytes().try_into().map(u64::from_be_bytes).ok().filter(|&key| Some(key) != damaged_key);
                key.map(|key| Some(ItemRef::new(&node, StoredItem { key }))).ok_or("the object is damaged")
            });
        }
        (builder.listen(to_address(index)).start().await.unwrap(), process)
    }
}

async fn publish_item(host: &Node, key: u64) -> Uri {
    host.publish("root", &host.load_persistent::<ItemRef>(key.into()).await.unwrap()).unwrap()
}

/// Ends the host's process by a planned restart, with or without a record, a shutdown or a crash.
async fn stop_host((node, process): (Node, Arc<Process>), kind: usize) {
    match kind {
        0 | 1 => {
            process.prepare_restart(&node, kind == 0).await;
            node.shutdown_for_restart(SECOND).await;
        }
        2 => node.shutdown().await,
        _ => {}
    }
    let observations = process.kill().1;
    assert!(
        !observations.iter().any(|observation| matches!(observation, Observation::Violation(_))),
        "{observations:?}"
    );
    // The process's tasks drop its sockets.
    drop(node);
    sleep(SECOND / 1000).await;
}

struct HeldItem {
    holder: usize,
    item: ItemRef,
    key: u64,
    /// When the first gift of its chain was made, which ends after `gift_lifetime`.
    given_at: Option<Instant>,
}

impl HeldItem {
    /// Returns false if the gift has expired. Nothing else may end the reference, and no restart may extend the gift.
    fn check_state(&self) -> bool {
        let (age, lifetime) = (self.given_at.map(|time| time.elapsed()), Config::default().gift_lifetime);
        match self.item.state() {
            ReferenceState::Healthy => assert!(age < Some(lifetime + SECOND), "a gift is {age:?} old"),
            state => {
                assert_eq!(state, ReferenceState::Broken(ReferenceError::GiftExpired));
                assert!(age > Some(lifetime - SECOND), "a gift has expired after {age:?}");
            }
        }
        self.item.state() == ReferenceState::Healthy
    }
}

async fn run_day(seed: u64) {
    let (mut fixture, mut random) = (Fixture::new(seed), Random::new(seed));
    let (mut host, mut holders, mut items) = (fixture.start_node(HOST).await, Vec::new(), Vec::new());
    let uri = publish_item(&host.0, 0).await;
    for holder in 0..HOLDER_COUNT {
        holders.push(fixture.start_node(1 + holder).await.0);
        items.push(HeldItem { holder, item: holders[holder].connect(&uri).await.unwrap(), key: 0, given_at: None });
    }
    // It is as old as the run, and never used.
    let certificate = items[0].item.issue_certificate(holders[1].id()).await.unwrap();
    let oldest = HeldItem { holder: 1, item: holders[1].redeem(certificate), key: 0, given_at: Some(Instant::now()) };

    let (mut restart_counts, mut max_uptime, mut started_at) = ([0; 5], Duration::ZERO, Instant::now());
    while fixture.origin.elapsed() < Duration::from_hours(25) {
        sleep(random.draw_duration(SECOND..=300 * SECOND)).await;
        oldest.check_state();
        items.retain(HeldItem::check_state);
        let index = random.draw_integer(0..=items.len() - 1);
        let HeldItem { holder, ref item, key, given_at } = items[index];
        assert_eq!(item.get_key().await.unwrap(), key);
        match random.draw_integer(0..=19) {
            0..7 => {
                let key = random.draw_integer(0..=30) as u64;
                items.push(HeldItem { holder, item: item.open_item(key).await.unwrap(), key, given_at });
            }
            7..11 => {
                let holder = (holder + 1) % HOLDER_COUNT;
                let certificate = item.issue_certificate(holders[holder].id()).await.unwrap();
                let given_at = given_at.or(Some(Instant::now()));
                items.push(HeldItem { holder, item: holders[holder].redeem(certificate), key, given_at });
            }
            // The first items come from the URI, and never expire.
            11..19 if index >= HOLDER_COUNT => drop(items.swap_remove(index)),
            11..19 => {}
            _ => {
                let kind = random.draw_integer(0..=4);
                (restart_counts[kind], max_uptime) = (restart_counts[kind] + 1, max_uptime.max(started_at.elapsed()));
                stop_host(host, kind).await;
                if kind == 4 {
                    drop(fixture.network.lock().lose_power(HOST));
                }
                // A token has at least 45 minutes left.
                sleep(random.choose_item([0, 0, 1, 100, 2400]) * SECOND).await;
                (host, started_at) = (fixture.start_node(HOST).await, Instant::now());
                sleep(100 * SECOND).await;
            }
        }
    }
    assert!(!oldest.check_state());
    let is_covered = restart_counts.iter().sum::<usize>() >= 5 && max_uptime > Config::default().restore_token_lifetime;
    assert!(is_covered, "restarts: {restart_counts:?}, max_uptime: {max_uptime:?}");
}

#[test]
fn no_reference_breaks_without_a_cause_in_a_day_of_restarts() {
    run_simulation(run_day(1));
}

#[test]
#[ignore = "takes minutes"]
fn no_reference_breaks_without_a_cause_in_many_days_of_restarts() {
    (2..14).for_each(|seed| run_simulation(run_day(seed)));
}

#[test]
fn called_reference_is_restored_before_the_idle_ones_of_its_holder() {
    run_simulation(async {
        let mut fixture = Fixture::new(1);
        let (host, holder) = (fixture.start_node(HOST).await, fixture.start_node(1).await.0);
        let uri = publish_item(&host.0, 0).await;
        let (root, mut items) = (holder.connect::<ItemRef>(&uri).await.unwrap(), Vec::new());
        for key in 1..=2000 {
            items.push(root.open_item(key).await.unwrap());
        }
        stop_host(host, 0).await;
        let _host = fixture.start_node(HOST).await;
        // The first one waits at the host, and the second at the holder.
        let calls = async { (root.get_key().await.unwrap(), items[300].get_key().await, items[1999].get_key().await) };
        let (_, first, second) = calls.await;
        assert_eq!((first.unwrap(), second.unwrap()), (301, 2000));
        let healthy_count = items.iter().filter(|item| item.state() == ReferenceState::Healthy).count();
        assert!(healthy_count < 1000, "{healthy_count} idle references were restored first");
    });
}

#[test]
fn keys_of_a_member_wait_for_its_successor_unless_its_port_is_closed() {
    for has_record in [true, false] {
        run_simulation(async {
            let mut fixture = Fixture::new(1);
            let (host, holder) = (fixture.start_node(HOST).await, fixture.start_node(1).await.0);
            let (other, host_id) = (fixture.start_node(2).await.0, host.0.id());
            let other_uri = other.publish("root", &ItemRef::new(&other, StoredItem { key: 1 })).unwrap();
            let members = ReplicaSet::<ItemRef>::new(&holder, [publish_item(&host.0, 0).await, other_uri]);
            let key =
                (0..).find(|&key| tercet::choose_id_by_key([host_id, other.id()], &[key]) == Some(host_id)).unwrap();
            members.choose_by_key(&[key]).await.unwrap();
            stop_host(host, usize::from(!has_record)).await;
            sleep(SECOND / 20).await;
            let _successor = if has_record { Some(fixture.start_node(HOST).await) } else { None };
            let start = Instant::now();
            let chosen_key = members.choose_by_key(&[key]).await.unwrap().reference.get_key().await.unwrap();
            assert_eq!(chosen_key, u64::from(!has_record));
            assert!(start.elapsed() < SECOND / 5, "has_record={has_record}: {:?}", start.elapsed());
        });
    }
}

#[test]
fn reconnecting_looks_its_uri_up_once_the_earlier_object_has_failed_to_load() {
    run_simulation(async {
        let mut fixture = Fixture::new(1);
        let (host, holder) = (fixture.start_node(HOST).await, fixture.start_node(1).await.0);
        let handle = Reconnecting::<ItemRef>::new(&holder, publish_item(&host.0, 0).await);
        handle.ready().await.unwrap();
        stop_host(host, 0).await;
        fixture.damaged_key = Some(0);
        let host = fixture.start_node(HOST).await;
        publish_item(&host.0, 1).await;
        sleep(SECOND / 20).await;
        assert_eq!(handle.ready().await.unwrap().get_key().await.unwrap(), 1);
    });
}

/// The gifts of nodes 1 to 3 share the session that the first has introduced. Both ends then trust only one of them, or none.
#[test]
fn restoration_passes_the_filters_that_trust_any_giver_of_its_references() {
    for trusted_index in [Some(1), Some(2), Some(3), None] {
        run_simulation(async {
            let (mut fixture, ids) = (Fixture::new(1), [1, 2, 3].map(|index| NodeKey::from_bytes([index; 32]).id()));
            fixture.plan.nodes.iter_mut().for_each(|node| node.partition_count = 1);
            let trusted_ids = fixture.trusted_ids.insert(Arc::new(Mutex::new(ids.into()))).clone();
            let (mut host, holder) = (fixture.start_node(HOST).await, fixture.start_node(4).await.0);
            let (uri, items) = (publish_item(&host.0, 0).await, Arc::<Mutex<Vec<ItemRef>>>::default());
            let inbox_uri = holder.publish("inbox", &InboxRef::new(&holder, items.clone())).unwrap();
            let host_ids = fixture.trusted_ids.take();
            for index in 1..=3 {
                let giver = fixture.start_node(index).await.0;
                let inbox: InboxRef = giver.connect(&inbox_uri).await.unwrap();
                inbox.put_item(giver.connect(&uri).await.unwrap()).await.unwrap();
                giver.shutdown().await;
            }
            (fixture.trusted_ids, *trusted_ids.lock()) =
                (host_ids, Vec::from_iter(trusted_index.map(|index| ids[index - 1])));
            for _ in 0..2 {
                stop_host(host, 0).await;
                host = fixture.start_node(HOST).await;
                let item = items.lock()[trusted_index.unwrap_or(1) - 1].clone();
                assert_eq!(
                    item.get_key().await.is_ok(),
                    trusted_index.is_some(),
                    "{trusted_index:?}: {:?}",
                    item.state()
                );
            }
        });
    }
}
