//! A shard's reports of its misplaced files: those for which it is no candidate in a client's list of shards.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures_util::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tercet::{Context, Health, Node, NodeId};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{
    BuildError, Result,
    placement::{CANDIDATE_COUNT, is_candidate},
    store::Store,
};

/// The number of distinct fingerprints. A search asks about one more shard for this many misplaced files.
pub const FINGERPRINT_COUNT: u32 = 1 << 20;
/// For this long after a report, the shard confirms no misplaced file that the subscriber has not acknowledged.
const LEASE_DURATION: Duration = Duration::from_secs(3);
/// The subscriber's lease is shorter by this, since the clocks can differ in rate.
const CLOCK_MARGIN: Duration = Duration::from_millis(50);
/// The longest interval between two reports.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// One client's subscription to the misplaced files of one shard process.
#[tercet::interface]
pub trait Subscription {
    /// Acknowledges the previous report, and returns the next. After an error, the client must subscribe again.
    ///
    /// The first call reports all misplaced files, and each later one waits briefly for a new one.
    async fn read_fingerprints(&self, context: Context) -> Result<Report, BuildError>;
}

/// The result of [`Subscription::read_fingerprints`].
#[derive(Serialize, Deserialize)]
pub struct Report {
    /// Those of the misplaced files that no earlier report has had.
    pub fingerprints: BTreeSet<u32>,
    /// For this long from the start of the call, the reports so far include every confirmed misplaced file.
    pub lease_duration: Duration,
}

/// Returns the fingerprint of the blob or record whose digest has `hash`.
pub fn compute_fingerprint(hash: &[u8; 32]) -> u32 {
    u32::from_le_bytes(hash.as_chunks().0[0]) % FINGERPRINT_COUNT
}

/// The subscribers of one shard.
#[derive(Clone)]
pub struct Subscribers {
    entries: Arc<Mutex<Vec<Arc<Subscriber>>>>,
    /// The end of the leases that the shard's previous process has granted.
    previous_lease_end: Instant,
}

struct Subscriber {
    own_id: NodeId,
    shard_ids: Vec<NodeId>,
    queue: watch::Sender<Queue>,
}

#[derive(Default)]
struct Queue {
    unsent_fingerprints: BTreeSet<u32>,
    /// The number of reports. Until the first, the client asks this shard for every key.
    sent_count: u64,
    acknowledged_count: u64,
    report_time: Option<Instant>,
    is_closed: bool,
}

impl Subscribers {
    pub fn new(store: &Store) -> Self {
        let delay = if store.may_have_granted_leases() { LEASE_DURATION } else { Duration::ZERO };
        Self { entries: Arc::default(), previous_lease_end: Instant::now() + delay }
    }

    /// Creates the subscription of a client whose list is `shard_ids`.
    pub fn add_subscriber(&self, node: &Node, store: Store, shard_ids: Vec<NodeId>) -> SubscriptionRef {
        let subscriber = Arc::new(Subscriber { own_id: node.id(), shard_ids, queue: watch::Sender::default() });
        self.prune_entries().push(subscriber.clone());
        SubscriptionRef::new(node, StoreSubscription { store, subscriber })
    }

    /// Returns once each client for which the file of `hash` is misplaced knows of it, or has no lease without it.
    ///
    /// The file exists by now, so the scan of any later subscriber finds it.
    pub async fn announce_write(&self, hash: &[u8; 32]) {
        let subscribers = self.prune_entries().clone();
        let recipients = subscribers.iter().filter(|subscriber| subscriber.is_misplaced(hash));
        join_all(recipients.map(|subscriber| subscriber.send_fingerprint(compute_fingerprint(hash)))).await;
        self.wait_for_previous_leases().await;
    }

    /// Returns once no client relies on the reports of the shard's previous process.
    pub async fn wait_for_previous_leases(&self) {
        if Instant::now() < self.previous_lease_end {
            sleep_until(self.previous_lease_end).await;
        }
    }

    /// Returns the subscribers that still have a subscription or a lease.
    fn prune_entries(&self) -> MutexGuard<'_, Vec<Arc<Subscriber>>> {
        let mut entries = self.entries.lock();
        entries.retain(|entry| {
            let queue = entry.queue.borrow();
            !queue.is_closed || queue.report_time.is_some_and(|time| time.elapsed() < LEASE_DURATION)
        });
        entries
    }
}

impl Subscriber {
    fn is_misplaced(&self, hash: &[u8; 32]) -> bool {
        !is_candidate(self.own_id, hash, &self.shard_ids)
    }

    async fn send_fingerprint(&self, fingerprint: u32) {
        let (mut receiver, mut sent_count, mut report_time) = (self.queue.subscribe(), 0, None);
        self.queue.send_modify(|queue| {
            queue.unsent_fingerprints.insert(fingerprint);
            (sent_count, report_time) = (queue.sent_count, queue.report_time);
        });
        // Any later lease comes with the fingerprint.
        if let Some(time) = report_time {
            _ = timeout_at(time + LEASE_DURATION, receiver.wait_for(|queue| queue.acknowledged_count > sent_count))
                .await;
        }
    }
}

struct StoreSubscription {
    store: Store,
    subscriber: Arc<Subscriber>,
}

impl Subscription for StoreSubscription {
    async fn read_fingerprints(&self, context: Context) -> Result<Report> {
        let (subscriber, queue, start) = (self.subscriber.clone(), &self.subscriber.queue, Instant::now());
        queue.send_modify(|queue| queue.acknowledged_count = queue.sent_count);
        let report_time = queue.borrow().report_time;
        let find_fingerprints = async {
            let Some(time) = report_time else {
                // In a shorter list no file is misplaced, so the next process need not wait for this lease.
                if subscriber.shard_ids.len() > CANDIDATE_COUNT {
                    self.store.create_lease_marker().await?;
                }
                let select_file = move |hash| subscriber.is_misplaced(&hash).then(|| compute_fingerprint(&hash));
                return self.store.scan_files(select_file).await;
            };
            let mut receiver = queue.subscribe();
            _ = timeout_at(time + RENEWAL_INTERVAL, receiver.wait_for(|queue| !queue.unsent_fingerprints.is_empty()))
                .await;
            Ok(BTreeSet::new())
        };
        let mut fingerprints = tokio::select! {
            fingerprints = find_fingerprints => fingerprints?,
            () = context.cancelled() => return Err(BuildError::Cancelled),
            // The call of a client that has died must not delay the shutdown.
            () = wait_for_drain(context.node()) => return Err(BuildError::Cancelled),
        };
        let now = Instant::now();
        queue.send_modify(|queue| {
            fingerprints.append(&mut queue.unsent_fingerprints);
            (queue.sent_count, queue.report_time) = (queue.sent_count + 1, Some(now));
        });
        Ok(Report { fingerprints, lease_duration: now - start + LEASE_DURATION - CLOCK_MARGIN })
    }
}

impl Drop for StoreSubscription {
    fn drop(&mut self) {
        self.subscriber.queue.send_modify(|queue| queue.is_closed = true);
    }
}

async fn wait_for_drain(node: &Node) {
    while node.check_health() != Health::ShuttingDown {
        tokio::time::sleep(DRAIN_CHECK_INTERVAL).await;
    }
}
