//! No call or gift runs behind a refused call in silence, on multi-threaded nodes and for every kind of refusal.

use std::sync::Arc;
use std::time::Duration;

use tercet::{Call, CallInfo, Config, Grant, Interceptor, Node, Remote, Value};
use tokio::task::JoinSet;

use crate::peer::{publish_store, wait_for};
use crate::store::{StoreRef, StoreState, create_padding};

const MESSAGE_LIMIT: u64 = 8 << 10;
const TASK_COUNT: u32 = 8;
const ROUND_COUNT: u32 = if cfg!(debug_assertions) { 20 } else { 600 };

#[derive(Clone, Copy, Debug)]
enum Refusal {
    HostLimit,
    UnknownMethod,
    InvalidArguments,
    Interceptor,
    NotGranted,
    /// The call takes no position.
    CallerLimit,
}

struct RefuseReads;

impl Interceptor for RefuseReads {
    fn before_handler(&self, call: &mut CallInfo) -> Result<(), String> {
        if call.method() == "read_bytes" { Err("reads are refused".into()) } else { Ok(()) }
    }
}

struct Nodes {
    _host: Node,
    giver: Node,
    state: Arc<StoreState>,
    store: StoreRef,
    recipient: Node,
}

impl Nodes {
    async fn start() -> Arc<Self> {
        let start_node = |limit: u64| {
            let config = Config { max_message_bytes: limit as usize, ..Config::default() };
            Node::builder().listen(([127, 0, 0, 1], 0).into()).config(config).interceptor(RefuseReads).start()
        };
        let host = start_node(MESSAGE_LIMIT).await.unwrap();
        let (giver, recipient) = tokio::try_join!(start_node(2 * MESSAGE_LIMIT), start_node(MESSAGE_LIMIT)).unwrap();
        let (uri, state) = publish_store(&host);
        let store = giver.connect(&uri).await.unwrap();
        Arc::new(Self { _host: host, giver, state, store, recipient })
    }

    /// Returns a new reference of the giver, and a call on it that never runs.
    async fn start_refused_call(&self, refusal: Refusal) -> (StoreRef, Call<Value>) {
        let grant = Grant::new().methods(["append", "append_padded", "read_bytes", "unknown"]);
        let certificate = self.store.as_reference().restrict(grant).issue_certificate(self.giver.id()).await.unwrap();
        let store: StoreRef = self.giver.redeem(certificate);
        store.ready().await.unwrap();
        let pad = |length| {
            Value::from_fields([("entry", 0.into()), ("padding", Value::Bytes(create_padding(length).into()))])
        };
        let (method, arguments) = match refusal {
            Refusal::HostLimit => ("append_padded", pad(MESSAGE_LIMIT)),
            Refusal::UnknownMethod => ("unknown", pad(0)),
            Refusal::InvalidArguments => ("append", Value::from_fields([("entry", "text".into())])),
            Refusal::Interceptor => ("read_bytes", Value::from_fields([("length", 0.into())])),
            Refusal::NotGranted => ("download", Value::from_fields([("length", 0.into())])),
            Refusal::CallerLimit => ("append_padded", pad(2 * MESSAGE_LIMIT)),
        };
        let call = store.as_reference().call_dynamic(method, arguments);
        (store, call)
    }

    /// Returns whether `append(entry)` ran through a gift of `store`.
    async fn append_through_gift(&self, store: &StoreRef, entry: u32) -> bool {
        let Ok(certificate) = store.issue_certificate(self.recipient.id()).await else { return false };
        let result = self.recipient.redeem::<StoreRef>(certificate).append(entry).await;
        result.is_ok() || self.has_run(entry)
    }

    fn has_run(&self, entry: u32) -> bool {
        self.state.entries.lock().contains(&entry)
    }
}

/// Runs `round` concurrently for each refusal. It gets an even number that no other round has.
async fn run_rounds<F: Future<Output = ()> + Send>(
    round: impl Fn(Arc<Nodes>, Refusal, u32) -> F + Copy + Send + 'static,
) {
    use Refusal::*;
    let (nodes, mut tasks) = (Nodes::start().await, JoinSet::new());
    for task_index in 0..TASK_COUNT {
        let nodes = nodes.clone();
        tasks.spawn(async move {
            let refusals = [HostLimit, UnknownMethod, InvalidArguments, Interceptor, NotGranted, CallerLimit];
            for (index, refusal) in (0..6 * ROUND_COUNT).zip(refusals.into_iter().cycle()) {
                round(nodes.clone(), refusal, 2 * (index * TASK_COUNT + task_index + 1)).await;
            }
        });
    }
    tasks.join_all().await;
}

/// Stands for a preemption of up to a few round trips.
fn block_thread(entry: u32) {
    std::thread::sleep(Duration::from_micros(u64::from(entry / 16 % 5).pow(2) * 100));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn detach_returns_the_refusal_or_nothing_runs_behind_the_call() {
    run_rounds(|nodes, refusal, entry| async move {
        let (store, call) = nodes.start_refused_call(refusal).await;
        let later_call = store.append(entry);
        block_thread(entry);
        let is_reported = call.detach().is_err();
        assert_eq!(nodes.append_through_gift(&store, entry + 1).await, is_reported, "{refusal:?}");
        assert_eq!(later_call.await.is_ok() || nodes.has_run(entry), is_reported, "{refusal:?}");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn gift_passes_a_held_call_only_after_its_refusal_is_read() {
    run_rounds(|nodes, refusal, entry| async move {
        let (store, call) = nodes.start_refused_call(refusal).await;
        block_thread(entry);
        assert!(!nodes.append_through_gift(&store, entry).await, "{refusal:?}");
        assert_matches!(call.await, Err(tercet::CallError::NotExecuted(_)));
        assert!(nodes.append_through_gift(&store, entry + 1).await, "{refusal:?}");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nothing_that_follows_the_drop_of_a_refused_call_runs() {
    run_rounds(|nodes, refusal, entry| async move {
        let (store, mut call) = nodes.start_refused_call(refusal).await;
        // The host may skip a call that is polled before it is sent without asking.
        if entry % 4 == 0 && futures_util::poll!(&mut call).is_ready() {
            return;
        }
        block_thread(entry);
        drop(call);
        let later_call = store.append(entry);
        assert!(!nodes.append_through_gift(&store, entry + 1).await, "{refusal:?}");
        wait_for("the reference breaks", store.closed()).await;
        assert!(later_call.await.is_err() && !nodes.has_run(entry), "{refusal:?}");
    })
    .await;
}
