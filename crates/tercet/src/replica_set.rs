//! References to equivalent objects on several hosts.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::stream::{FuturesUnordered, Stream, StreamExt};
use tokio::sync::watch;

use crate::attempt::Attempt;
use crate::reconnecting::apply_handoff_timeout;
use crate::{CallError, Node, NodeId, Reconnecting, Remote, Uri};

const MAX_ATTEMPTS: usize = 3;
/// Each call adds one token to the retry budget, and each retry removes this many.
const TOKENS_PER_RETRY: u32 = 5;
const MAX_RETRY_TOKENS: u32 = 100 * TOKENS_PER_RETRY;

type Members<R> = Arc<BTreeMap<NodeId, Member<R>>>;

/// Keeps a [`Reconnecting`] handle for each of several hosts, and chooses a healthy one by load or by key.
///
/// Clones share the members, their loads and the retry budget.
///
/// ```
#[doc = include_str!("../tests/doctest-prelude.txt")]
/// # let uri = node.publish("counter", &counter)?;
/// let client = Node::builder().start().await?;
/// let counters = tercet::ReplicaSet::<CounterRef>::new(&client, [uri]);
/// assert_eq!(counters.call(|counter| counter.add(1)).await?, 1);
/// # Ok(()) });
/// ```
#[derive(Clone, Debug)]
pub struct ReplicaSet<R> {
    members: watch::Sender<Members<R>>,
    /// Ends the task of `follow_uris` when the last clone is dropped.
    receiver: watch::Receiver<Members<R>>,
    retry_tokens: Arc<AtomicU32>,
    node: Node,
}

#[derive(Clone, Debug)]
struct Member<R> {
    uri: Uri,
    handle: Reconnecting<R>,
    /// Each [`Replica`] holds a clone, so the reference count is the load.
    load: Arc<()>,
}

/// A chosen member of a [`ReplicaSet`]. It counts toward that member's load until it is dropped.
#[derive(Debug)]
pub struct Replica<R> {
    /// The ID of the host.
    pub id: NodeId,
    /// The reference, which was healthy when it was chosen.
    pub reference: R,
    load: Arc<()>,
}

/// Why an operation of a [`ReplicaSet`] failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplicaError {
    /// No call was made.
    #[error("no replica became healthy within handoff_timeout")]
    Unavailable,
    /// The error of the last attempt whose outcome is unknown, or else of the last attempt.
    #[error(transparent)]
    Call(#[from] CallError),
}

impl<R: Remote> ReplicaSet<R> {
    /// Starts to connect to each of `uris`. A host can have only one URI in a set.
    pub fn new(node: &Node, uris: impl IntoIterator<Item = Uri>) -> Self {
        let (members, receiver) = watch::channel(create_members(node, &Members::default(), uris));
        Self { members, receiver, retry_tokens: Arc::new(MAX_RETRY_TOKENS.into()), node: node.clone() }
    }

    /// Replaces the members with each item of `source`, in the background. An unchanged URI keeps its reference.
    pub fn follow_uris(&self, source: impl Stream<Item = Vec<Uri>> + Send + 'static) {
        let (node, sender) = (self.node.clone(), self.members.clone());
        self.node.shared().runtime.spawn(async move {
            let mut source = pin!(source);
            while let Some(uris) = tokio::select! {
                uris = source.next() => uris,
                () = sender.closed() => None,
                () = node.shared().stopped.cancelled() => None,
            } {
                sender.send_modify(|members| *members = create_members(&node, members, uris));
            }
        });
    }

    /// Returns the IDs of all members, in ascending order.
    pub fn list_ids(&self) -> Vec<NodeId> {
        self.receiver.borrow().keys().copied().collect()
    }

    /// Returns the handle of the member `id`.
    pub fn get_handle(&self, id: NodeId) -> Option<Reconnecting<R>> {
        Some(self.receiver.borrow().get(&id)?.handle.clone())
    }

    /// Returns the less loaded of two random healthy members.
    ///
    /// # Errors
    ///
    /// Fails if no member becomes healthy within [`Config::handoff_timeout`](crate::Config::handoff_timeout).
    pub async fn choose_by_load(&self) -> Result<Replica<R>, ReplicaError> {
        self.wait_for_choice(|members| find_by_load(members, &[])).await
    }

    /// Returns the healthy member with the highest rendezvous hash of `key`. Every node and release makes the same choice.
    ///
    /// It waits for a member whose first connection attempt or planned restart is under way. The keys of one that has failed
    /// go to others.
    ///
    /// # Errors
    ///
    /// Fails like [`choose_by_load`](Self::choose_by_load).
    pub async fn choose_by_key(&self, key: &[u8]) -> Result<Replica<R>, ReplicaError> {
        let mut receiver = self.receiver.clone();
        let wait = async {
            loop {
                let members = receiver.borrow_and_update().clone();
                let connecting = match find_by_key(&members, key, true) {
                    Ok(replica) => return Some(replica),
                    Err(connecting) => connecting,
                };
                match connecting {
                    Some(member) => {
                        self.wait_for_change(
                            &mut receiver,
                            FuturesUnordered::from_iter([member.handle.wait_for_connection_attempt()]),
                        )
                        .await?
                    }
                    None => self.wait_for_change(&mut receiver, wait_until_ready(&members)).await?,
                }
            }
        };
        let replica = apply_handoff_timeout(&self.node, wait).await.flatten().or_else(|| {
            // A member that is still connecting now counts as failed.
            let members = self.receiver.borrow().clone();
            find_by_key(&members, key, false).ok()
        });
        replica.ok_or(ReplicaError::Unavailable)
    }

    /// Runs `make_call` on a member chosen by load, and on another if a failed or overloaded host did not execute it.
    ///
    /// `make_call` can make several calls. It is repeated, or reported as [`CallError::NotExecuted`], only if none of them
    /// can have run. That includes each call of its own task, and each call on a clone of its reference.
    ///
    /// # Errors
    ///
    /// Fails after three attempts, or when the retry budget is empty: 100 retries, and one more for every five calls.
    pub async fn call<T, F>(&self, make_call: impl FnMut(R) -> F) -> Result<T, ReplicaError>
    where
        F: Future<Output = Result<T, CallError>>,
    {
        self.repeat_call(false, make_call).await
    }

    /// Like [`call`](Self::call), but also repeats a call whose outcome is unknown, which can therefore run twice.
    ///
    /// # Errors
    ///
    /// Fails like [`call`](Self::call).
    pub async fn call_idempotent<T, F>(&self, make_call: impl FnMut(R) -> F) -> Result<T, ReplicaError>
    where
        F: Future<Output = Result<T, CallError>>,
    {
        self.repeat_call(true, make_call).await
    }

    async fn repeat_call<T, F>(&self, is_idempotent: bool, mut make_call: impl FnMut(R) -> F) -> Result<T, ReplicaError>
    where
        F: Future<Output = Result<T, CallError>>,
    {
        let is_unknown = |error: &CallError| matches!(error, CallError::OutcomeUnknown(_));
        self.retry_tokens.update(Relaxed, Relaxed, |tokens| MAX_RETRY_TOKENS.min(tokens + 1));
        let (mut replica, mut failed_ids, mut unknown_outcome) = (self.choose_by_load().await?, Vec::new(), None);
        loop {
            let attempt = Attempt::new();
            let (is_transient, error) = match attempt.run(&replica.reference, &mut make_call).await {
                Ok(value) => return Ok(value),
                Err(error) => (attempt.is_transient(&error), attempt.convert_error(error)),
            };
            failed_ids.push(replica.id);
            if is_unknown(&error) {
                unknown_outcome = Some(error.clone());
            }
            let find_other = |members: &_| find_by_load(members, &failed_ids).or_else(|| find_by_load(members, &[]));
            if is_transient
                && (is_idempotent || !is_unknown(&error))
                && failed_ids.len() < MAX_ATTEMPTS
                && self.retry_tokens.try_update(Relaxed, Relaxed, |tokens| tokens.checked_sub(TOKENS_PER_RETRY)).is_ok()
                && let Ok(next_replica) = self.wait_for_choice(find_other).await
            {
                replica = next_replica;
            } else {
                return Err(unknown_outcome.unwrap_or(error).into());
            }
        }
    }

    async fn wait_for_choice(
        &self,
        choose: impl Fn(&Members<R>) -> Option<Replica<R>>,
    ) -> Result<Replica<R>, ReplicaError> {
        let mut receiver = self.receiver.clone();
        let wait = async move {
            loop {
                let members = receiver.borrow_and_update().clone();
                if let Some(replica) = choose(&members) {
                    return Some(replica);
                }
                self.wait_for_change(&mut receiver, wait_until_ready(&members)).await?;
            }
        };
        apply_handoff_timeout(&self.node, wait).await.flatten().ok_or(ReplicaError::Unavailable)
    }

    /// Waits for new members or for one of `waits`. Returns `None` once the node has stopped.
    async fn wait_for_change(
        &self,
        receiver: &mut watch::Receiver<Members<R>>,
        mut waits: FuturesUnordered<impl Future>,
    ) -> Option<()> {
        tokio::select! {
            () = self.node.shared().stopped.cancelled() => None,
            Some(_) = waits.next() => Some(()),
            _ = receiver.changed() => Some(()),
        }
    }
}

impl<R: Remote> Member<R> {
    fn acquire_replica(&self) -> Option<Replica<R>> {
        Some(Replica { id: self.uri.node_id(), reference: self.handle.current()?, load: self.load.clone() })
    }
}

fn create_members<R: Remote>(node: &Node, previous: &Members<R>, uris: impl IntoIterator<Item = Uri>) -> Members<R> {
    let create_member = |uri: Uri| match previous.get(&uri.node_id()) {
        Some(member) if member.uri == uri => member.clone(),
        _ => Member { handle: Reconnecting::new(node, uri.clone()), uri, load: Arc::new(()) },
    };
    Arc::new(uris.into_iter().map(|uri| (uri.node_id(), create_member(uri))).collect())
}

fn wait_until_ready<R: Remote>(members: &Members<R>) -> FuturesUnordered<impl Future<Output: Send> + Send> {
    members.values().map(|member| member.handle.ready()).collect()
}

/// Fails with the member to wait for, if one with a higher hash is still connecting and `may_wait` is true.
fn find_by_key<'a, R: Remote>(
    members: &'a Members<R>,
    key: &[u8],
    may_wait: bool,
) -> Result<Replica<R>, Option<&'a Member<R>>> {
    let mut ids = Vec::from_iter(members.keys().copied());
    while let Some(id) = choose_id_by_key(ids.iter().copied(), key) {
        let member = &members[&id];
        if let Some(replica) = member.acquire_replica() {
            return Ok(replica);
        }
        // The attempt can succeed between two reads.
        let is_connecting = member.handle.is_connecting();
        match member.acquire_replica() {
            Some(replica) => return Ok(replica),
            None if is_connecting && may_wait => return Err(Some(member)),
            None => ids.retain(|other_id| *other_id != id),
        }
    }
    Err(None)
}

fn find_by_load<R: Remote>(members: &Members<R>, excluded_ids: &[NodeId]) -> Option<Replica<R>> {
    let mut candidates = Vec::from_iter(members.iter().filter(|(id, _)| !excluded_ids.contains(id)));
    let shuffled = (1..=candidates.len()).rev().map(|count| candidates.swap_remove(rand::random_range(0..count)).1);
    shuffled.filter_map(Member::acquire_replica).take(2).min_by_key(|replica| Arc::strong_count(&replica.load))
}

/// Returns the one of `ids` that [`ReplicaSet::choose_by_key`] chooses for `key` while all are healthy.
pub fn choose_id_by_key(ids: impl IntoIterator<Item = NodeId>, key: &[u8]) -> Option<NodeId> {
    let key_hash = key.iter().map(|&byte| byte.into()).fold(0, mix_hash);
    ids.into_iter()
        .max_by_key(|id| id.as_bytes().as_chunks().0.iter().copied().map(u64::from_le_bytes).fold(key_hash, mix_hash))
}

/// One step of SplitMix64. Applications place stored data by the result, so it must not change.
pub(crate) fn mix_hash(hash: u64, word: u64) -> u64 {
    let hash = (hash ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
    let hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ (hash >> 31)
}
