//! A shard's reports of its misplaced files: those for which it is no candidate in a client's list of shards.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tercet::{Context, Health, Node, NodeId};
use tokio::sync::watch;

use crate::{BuildError, Result, placement::is_candidate, store::Store};

/// The number of distinct fingerprints. A search asks about one more shard for this many misplaced files.
pub const FINGERPRINT_COUNT: u32 = 1 << 20;
/// Stands among the fingerprints once the shard's disk has refused a write. Clients then write to later shards.
pub const REFUSAL_MARK: u32 = FINGERPRINT_COUNT;
/// A subscriber that delays a write for this long loses its subscription.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// One client's subscription to the misplaced files of one shard process.
#[tercet::interface]
pub trait Subscription {
    /// Acknowledges the previous result, and returns the fingerprints of further misplaced files.
    ///
    /// The first call returns those of all such files, and each later one waits for a new one.
    async fn read_fingerprints(&self, context: Context) -> Result<BTreeSet<u32>, BuildError>;
}

/// Returns the fingerprint of the blob or record whose digest has `hash`.
pub fn compute_fingerprint(hash: &[u8; 32]) -> u32 {
    u32::from_le_bytes(hash.as_chunks().0[0]) % FINGERPRINT_COUNT
}

/// The subscribers of one shard.
#[derive(Clone, Default)]
pub struct Subscribers(Arc<Mutex<Registry>>);

#[derive(Default)]
struct Registry {
    subscribers: Vec<Weak<Subscriber>>,
    has_refused_write: bool,
}

struct Subscriber {
    own_id: NodeId,
    shard_ids: Vec<NodeId>,
    queue: watch::Sender<Queue>,
}

#[derive(Default)]
struct Queue {
    unsent_fingerprints: BTreeSet<u32>,
    /// The number of results of `read_fingerprints`. Until the first, the client asks this shard for every key.
    sent_count: u64,
    acknowledged_count: u64,
    is_closed: bool,
}

impl Subscribers {
    /// Creates the subscription of a client whose list is `shard_ids`.
    pub fn add_subscriber(&self, node: &Node, store: Store, shard_ids: Vec<NodeId>) -> SubscriptionRef {
        let subscriber = Arc::new(Subscriber { own_id: node.id(), shard_ids, queue: watch::Sender::default() });
        let mut registry = self.0.lock();
        registry.subscribers.retain(|subscriber| subscriber.strong_count() > 0);
        registry.subscribers.push(Arc::downgrade(&subscriber));
        subscriber
            .queue
            .send_modify(|queue| queue.unsent_fingerprints.extend(registry.has_refused_write.then_some(REFUSAL_MARK)));
        SubscriptionRef::new(node, StoreSubscription { store, subscriber })
    }

    /// Returns the `result` of a write, once each subscriber for which the file of `hash` is misplaced knows of it.
    ///
    /// The file exists by now, so the scan of any later subscriber finds it.
    pub async fn announce_write(&self, hash: &[u8; 32], result: Result<()>) -> Result<()> {
        self.announce_refusal(result).await?;
        let subscribers = self.list_subscribers();
        let recipients = subscribers.iter().filter(|subscriber| subscriber.is_misplaced(hash));
        join_all(recipients.map(|subscriber| subscriber.send_fingerprint(compute_fingerprint(hash)))).await;
        Ok(())
    }

    /// Returns `result`. If it is a failure of the disk, every subscriber learns of that first.
    pub async fn announce_refusal(&self, result: Result<()>) -> Result<()> {
        if let Err(BuildError::Io(_)) = result {
            self.0.lock().has_refused_write = true;
            join_all(self.list_subscribers().iter().map(|subscriber| subscriber.send_fingerprint(REFUSAL_MARK))).await;
        }
        result
    }

    fn list_subscribers(&self) -> Vec<Arc<Subscriber>> {
        self.0.lock().subscribers.iter().filter_map(Weak::upgrade).collect()
    }
}

impl Subscriber {
    fn is_misplaced(&self, hash: &[u8; 32]) -> bool {
        !is_candidate(self.own_id, hash, &self.shard_ids)
    }

    async fn send_fingerprint(&self, fingerprint: u32) {
        let (mut receiver, mut sent_count) = (self.queue.subscribe(), 0);
        self.queue.send_modify(|queue| {
            queue.unsent_fingerprints.insert(fingerprint);
            sent_count = queue.sent_count;
        });
        let is_done = |queue: &Queue| sent_count == 0 || queue.acknowledged_count > sent_count || queue.is_closed;
        if tokio::time::timeout(ACKNOWLEDGEMENT_TIMEOUT, receiver.wait_for(is_done)).await.is_err() {
            self.close_queue();
        }
    }

    fn close_queue(&self) {
        self.queue.send_modify(|queue| queue.is_closed = true);
    }
}

struct StoreSubscription {
    store: Store,
    subscriber: Arc<Subscriber>,
}

impl Subscription for StoreSubscription {
    async fn read_fingerprints(&self, context: Context) -> Result<BTreeSet<u32>> {
        let (subscriber, queue) = (self.subscriber.clone(), &self.subscriber.queue);
        queue.send_modify(|queue| queue.acknowledged_count = queue.sent_count);
        let find_fingerprints = async {
            if queue.borrow().sent_count == 0 {
                let select_file = move |hash| subscriber.is_misplaced(&hash).then(|| compute_fingerprint(&hash));
                return self.store.scan_files(select_file).await;
            }
            _ = queue.subscribe().wait_for(|queue| queue.is_closed || !queue.unsent_fingerprints.is_empty()).await;
            Ok(BTreeSet::new())
        };
        let mut fingerprints = tokio::select! {
            fingerprints = find_fingerprints => fingerprints?,
            () = context.cancelled() => return Err(BuildError::Cancelled),
            // The call of a client that has died must not delay the shutdown.
            () = wait_for_drain(context.node()) => return Err(BuildError::Cancelled),
        };
        let mut is_closed = false;
        queue.send_modify(|queue| {
            fingerprints.append(&mut queue.unsent_fingerprints);
            (queue.sent_count, is_closed) = (queue.sent_count + 1, queue.is_closed);
        });
        if is_closed { Err(BuildError::Cancelled) } else { Ok(fingerprints) }
    }
}

impl Drop for StoreSubscription {
    fn drop(&mut self) {
        self.subscriber.close_queue();
    }
}

async fn wait_for_drain(node: &Node) {
    while node.check_health() != Health::ShuttingDown {
        tokio::time::sleep(DRAIN_CHECK_INTERVAL).await;
    }
}
