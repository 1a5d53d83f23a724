//! Records each call and gift of a shard reference, so that `tercet-check` can verify the guarantees afterwards.
//!
//! An application that needs no such audit uses `ShardRef` wherever this one uses [`RecordedShard`] or [`Gift`].

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    path::Path,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
};

use anyhow::Result;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tercet::{ByteStream, Call, Grant, Node, ReferenceError, Remote, Revoker, Uri};
use tercet_check::{CallId, Event, GiftId, HEARTBEAT_INTERVAL, NodeName, ObjectId, Outcome, Recorder, ReferenceId};
use tokio_util::task::TaskTracker;

use super::{Digest, GridError, ShardRef};

/// The history names a method by its index here.
const METHODS: [&str; 4] = ["reserve", "put", "get", "find"];

/// The history of one process. Each process has an identity of its own, and hosts at most one shard.
#[derive(Clone)]
pub struct History {
    node: Node,
    identity: u32,
    recorder: Arc<Recorder>,
    next_id: Arc<AtomicU64>,
    /// The tasks that wait for the outcome of a call or a handoff.
    outcomes: TaskTracker,
}

/// A shard reference in transit.
#[derive(Serialize, Deserialize)]
pub struct Gift {
    id: GiftId,
    shard: ShardRef,
}

impl History {
    /// Starts the history of `node` in `directory`.
    pub fn create(directory: &Path, name: NodeName, node: &Node) -> Result<Self> {
        let recorder = Arc::new(Recorder::create(directory, name)?);
        let heartbeat_recorder = recorder.clone();
        tokio::spawn(async move {
            loop {
                heartbeat_recorder.record_heartbeat();
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            }
        });
        let next_id = Arc::new(AtomicU64::new(u64::from(name.identity) << 32));
        Ok(Self { node: node.clone(), identity: name.identity, recorder, next_id, outcomes: TaskTracker::new() })
    }

    /// Connects to the shard that `host` has published as `uri`.
    pub async fn connect_shard(&self, host: NodeName, uri: &Uri) -> Result<RecordedShard> {
        let shard = self.wrap_reference(self.allocate_id(), self.node.connect(uri).await?);
        self.recorder.record(Event::Acquire { reference: shard.id, object: ObjectId(host.identity.into()) });
        Ok(shard)
    }

    /// Returns the reference in `gift`. It is usable at once, before the handoff is confirmed.
    pub fn receive_gift(&self, Gift { id: gift, shard }: Gift) -> RecordedShard {
        let (recorded_shard, recorder) = (self.wrap_reference(gift.0, shard.clone()), self.recorder.clone());
        recorder.record(Event::Receive { gift, reference: recorded_shard.id });
        self.outcomes
            .spawn(async move { recorder.record(Event::Settle { gift, confirmed: shard.ready().await.is_ok() }) });
        recorded_shard
    }

    /// Records that this process hosts a shard.
    pub fn record_shard(&self) {
        self.recorder.record(Event::Create { object: ObjectId(self.identity.into()) });
    }

    /// Records that this process's shard runs `call`.
    pub fn record_run(&self, call: CallId, request: &impl Hash, reply: &impl Hash) {
        self.record_run_event(call, request, Some(compute_hash(reply)));
    }

    /// Records that this process's shard starts a `call` that has a stream.
    pub fn record_streaming_run(&self, call: CallId, request: &impl Hash) {
        self.record_run_event(call, request, None);
    }

    /// Waits for the outcome of every call and handoff, then ends the history.
    pub async fn finish(&self) {
        self.outcomes.close();
        self.outcomes.wait().await;
        self.recorder.record(Event::Exit);
    }

    fn record_run_event(&self, call: CallId, request: &impl Hash, reply_digest: Option<u32>) {
        let object = ObjectId(self.identity.into());
        self.recorder.record(Event::Run { call, object, digest: compute_hash(request), reply_digest });
    }

    fn wrap_reference(&self, id: u64, shard: ShardRef) -> RecordedShard {
        RecordedShard { shard, id: ReferenceId(id), call_count: Mutex::new(0), history: self.clone() }
    }

    fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }
}

/// A [`ShardRef`] whose use is recorded. As there, a call is sent when its method is called, not when it is awaited.
pub struct RecordedShard {
    shard: ShardRef,
    id: ReferenceId,
    /// Locked while a call is recorded and sent, so that both happen in the same order.
    call_count: Mutex<u32>,
    history: History,
}

impl RecordedShard {
    pub fn reserve(&self, name: String) -> impl Future<Output = Result<()>> {
        self.start_call("reserve", name, |id, name| self.shard.reserve(id, name), compute_hash)
    }

    pub fn put(&self, name: String, data: ByteStream) -> impl Future<Output = Result<Result<Digest, GridError>>> {
        self.start_call("put", name, |id, name| self.shard.put(id, name, data), |_| 0)
    }

    pub fn get(&self, digest: Digest) -> impl Future<Output = Result<Result<ByteStream, GridError>>> {
        self.start_call("get", digest, |id, digest| self.shard.get(id, digest), |_| 0)
    }

    pub fn find(&self, name: String) -> impl Future<Output = Result<Option<Digest>>> {
        self.start_call("find", name, |id, name| self.shard.find(id, name), compute_hash)
    }

    /// Prepares a revocable gift for `recipient`, limited to `grant`.
    pub fn give(&self, recipient: NodeName, grant: Grant) -> (Gift, RecordedRevoker) {
        let (gift, recorder) = (GiftId(self.history.allocate_id()), self.history.recorder.clone());
        let methods = METHODS.iter().rfold(0, |bits, method| bits << 1 | u64::from(grant.check_method(method).is_ok()));
        let _call_count = self.lock_call_count();
        recorder.record(Event::Give { gift, reference: self.id, recipient });
        recorder.record(Event::Restrict {
            gift,
            methods,
            lifetime_ms: None,
            onward_gifts: grant.allows_onward_gifts(),
        });
        let (shard, revoker) = self.shard.restrict(grant).revocable();
        (Gift { id: gift, shard }, RecordedRevoker { revoker, gift, recorder })
    }

    fn start_call<A: Hash, T: DeserializeOwned + Send + 'static>(
        &self,
        method_name: &'static str,
        argument: A,
        send_call: impl FnOnce(CallId, A) -> Call<T>,
        hash_reply: fn(&T) -> u32,
    ) -> impl Future<Output = Result<T>> {
        let (mut call_count, recorder) = (self.lock_call_count(), self.history.recorder.clone());
        let call = CallId { reference: self.id, position: *call_count };
        *call_count += 1;
        recorder.record(Event::Send {
            call,
            method: METHODS.iter().position(|&name| name == method_name).expect("METHODS lists every method") as u8,
            digest: compute_hash(&argument),
            deadline_ms: self.history.node.config().call_timeout.as_millis() as u32,
            streaming: matches!(method_name, "put" | "get"),
        });
        let pending_call = send_call(call, argument);
        let task = self.history.outcomes.spawn(async move {
            let result = pending_call.await;
            let outcome = match &result {
                Ok(reply) => Outcome::Result(hash_reply(reply)),
                Err(tercet::CallError::NotExecuted(_)) => Outcome::NotExecuted,
                Err(tercet::CallError::OutcomeUnknown(_)) => Outcome::Unknown,
            };
            recorder.record(Event::End { call, outcome });
            result
        });
        async { Ok(task.await??) }
    }

    fn lock_call_count(&self) -> MutexGuard<'_, u32> {
        self.call_count.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for RecordedShard {
    fn drop(&mut self) {
        self.history.recorder.record(Event::Release { reference: self.id });
    }
}

/// A [`Revoker`] whose use is recorded.
pub struct RecordedRevoker {
    revoker: Revoker,
    gift: GiftId,
    recorder: Arc<Recorder>,
}

impl RecordedRevoker {
    /// Returns once the shard has confirmed that no further call starts through the gift.
    pub async fn revoke(&self) -> Result<(), ReferenceError> {
        self.revoker.revoke().await?;
        self.recorder.record(Event::Revoke { gift: self.gift });
        Ok(())
    }
}

fn compute_hash(value: &impl Hash) -> u32 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish() as u32
}
