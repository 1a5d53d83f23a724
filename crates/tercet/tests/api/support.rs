//! A test service, and nodes that host it.

use std::fmt::Debug;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tercet::{
    ByteStream, Bytes, CallError, Config, Context, Node, NodeBuilder, NodeId, Paths, RejectReason, Remote,
    UnknownReason,
};
use tokio::sync::Semaphore;

pub use crate::address::allocate_address;

/// Detects a hang. It is far longer than any test needs.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[tercet::interface]
pub trait Service {
    /// Appends `entry` to the log, and returns the log's length.
    async fn append(&self, entry: u64) -> usize;
    async fn read_log(&self) -> Vec<u64>;
    async fn append_after_permit(&self, entry: u64);
    #[concurrent]
    async fn append_then_wait(&self, entry: u64);
    async fn wait_for_cancellation(&self, context: Context);
    async fn inspect_context(&self, context: Context) -> (NodeId, Option<Duration>);
    async fn echo(&self, data: Bytes) -> Bytes;
    async fn panic(&self, is_after_await: bool);
    async fn create_child(&self, context: Context) -> ServiceRef;
    async fn store_reference(&self, reference: ServiceRef);
    async fn take_reference(&self) -> Option<ServiceRef>;
    async fn append_to(&self, target: ServiceRef, entry: u64) -> Result<usize, String>;
    async fn upload(&self, data: ByteStream) -> Result<Bytes, String>;
    async fn download(&self, length: usize) -> ByteStream;
}

pub struct Server {
    pub log: Mutex<Vec<u64>>,
    pub permits: Semaphore,
    pub stored: Mutex<Option<ServiceRef>>,
}

impl Default for Server {
    fn default() -> Self {
        Self { log: Mutex::default(), permits: Semaphore::new(0), stored: Mutex::default() }
    }
}

impl Server {
    pub async fn wait_for_log(&self, expected: &[u64]) {
        wait_until(|| *self.log.lock().unwrap() == expected).await;
    }
}

impl Service for Server {
    async fn append(&self, entry: u64) -> usize {
        let mut log = self.log.lock().unwrap();
        log.push(entry);
        log.len()
    }

    async fn read_log(&self) -> Vec<u64> {
        self.log.lock().unwrap().clone()
    }

    async fn append_after_permit(&self, entry: u64) {
        self.permits.acquire().await.unwrap().forget();
        self.append(entry).await;
    }

    async fn append_then_wait(&self, entry: u64) {
        self.append(entry).await;
        self.permits.acquire().await.unwrap().forget();
    }

    async fn wait_for_cancellation(&self, context: Context) {
        self.append(0).await;
        context.cancelled().await;
        self.append(context.is_cancelled().into()).await;
    }

    async fn inspect_context(&self, context: Context) -> (NodeId, Option<Duration>) {
        (context.caller(), context.deadline().map(|deadline| deadline - std::time::Instant::now()))
    }

    async fn echo(&self, data: Bytes) -> Bytes {
        data
    }

    async fn panic(&self, is_after_await: bool) {
        if is_after_await {
            tokio::task::yield_now().await;
        }
        panic!("requested panic, is_after_await = {is_after_await}");
    }

    async fn create_child(&self, context: Context) -> ServiceRef {
        ServiceRef::new(context.node(), Self::default())
    }

    async fn store_reference(&self, reference: ServiceRef) {
        *self.stored.lock().unwrap() = Some(reference);
    }

    async fn take_reference(&self) -> Option<ServiceRef> {
        self.stored.lock().unwrap().take()
    }

    async fn append_to(&self, target: ServiceRef, entry: u64) -> Result<usize, String> {
        target.append(entry).await.map_err(|error| error.to_string())
    }

    async fn upload(&self, data: ByteStream) -> Result<Bytes, String> {
        read_to_end(data).await.map_err(|error| error.to_string())
    }

    async fn download(&self, length: usize) -> ByteStream {
        ByteStream::from_reader(std::io::Cursor::new(generate_bytes(length)))
    }
}

/// A node that hosts a [`Server`], and a client's reference to it.
pub struct Host {
    pub node: Node,
    pub server: Arc<Server>,
    pub service: ServiceRef,
}

impl Host {
    pub async fn start(client: &Node) -> Self {
        let node = start_node().await;
        let server = Arc::new(Server::default());
        let service = connect(client, &node, &ServiceRef::new(&node, server.clone())).await;
        Self { node, server, service }
    }

    /// Passes `reference` to this node, and returns the reference that it received.
    pub async fn receive_gift(&self, reference: &ServiceRef) -> ServiceRef {
        self.service.store_reference(reference.clone()).await.unwrap();
        self.server.take_reference().await.unwrap()
    }
}

pub async fn start_pair() -> (Node, Host) {
    let client = start_node().await;
    let host = Host::start(&client).await;
    (client, host)
}

/// Returns a giver, and two nodes to which it is connected.
pub async fn start_triple() -> (Node, Host, Host) {
    let (giver, host) = start_pair().await;
    let recipient = Host::start(&giver).await;
    (giver, host, recipient)
}

/// Hosts an object on a new node, and returns that node and another new node's reference to the object.
pub async fn host_remotely<R: Remote>(create_object: impl FnOnce(&Node) -> R) -> (Node, R) {
    let host = start_node().await;
    let reference = connect(&start_node().await, &host, &create_object(&host)).await;
    (host, reference)
}

pub async fn connect<R: Remote>(client: &Node, host: &Node, object: &R) -> R {
    client.connect(&host.publish("object", object).unwrap()).await.unwrap()
}

pub fn publish_server(host: &Node) -> tercet::Uri {
    host.publish("object", &ServiceRef::new(host, Server::default())).unwrap()
}

tokio::task_local! {
    static PATHS: Paths;
}

pub fn create_config() -> Config {
    Config { paths: PATHS.try_get().unwrap_or_default(), ..Config::default() }
}

pub fn create_builder() -> NodeBuilder {
    Node::builder().listen("127.0.0.1:0".parse().unwrap()).config(create_config())
}

pub async fn start_node() -> Node {
    start_node_with(create_config()).await
}

pub async fn start_node_with(config: Config) -> Node {
    create_builder().config(config).start().await.unwrap()
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = std::time::Instant::now();
    while !condition() {
        assert!(start.elapsed() < TEST_TIMEOUT, "the condition is still false after {TEST_TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

pub fn generate_bytes(length: usize) -> Bytes {
    // A prime period detects chunks that are swapped or repeated.
    let period: Vec<u8> = (0..251).collect();
    Bytes::from(period.repeat(length / period.len() + 1)).slice(..length)
}

pub async fn read_to_end(mut stream: ByteStream) -> std::io::Result<Bytes> {
    let mut data = Vec::new();
    tokio::io::AsyncReadExt::read_to_end(&mut stream, &mut data).await?;
    Ok(data.into())
}

#[track_caller]
pub fn expect_not_executed<T: Debug>(result: Result<T, CallError>) -> RejectReason {
    match result {
        Err(CallError::NotExecuted(reason)) => reason,
        other => panic!("expected NotExecuted, found {other:?}"),
    }
}

#[track_caller]
pub fn expect_unknown<T: Debug>(result: Result<T, CallError>) -> UnknownReason {
    match result {
        Err(CallError::OutcomeUnknown(reason)) => reason,
        other => panic!("expected OutcomeUnknown, found {other:?}"),
    }
}

#[track_caller]
pub fn assert_contains(value: impl ToString, expected: &str) {
    let text = value.to_string();
    assert!(text.contains(expected), "{text:?} does not contain {expected:?}");
}

pub async fn run_with_paths(paths: Paths, test: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::time::timeout(TEST_TIMEOUT, PATHS.scope(paths, test)).await?
}

/// Runs each of the named functions on both tokio runtimes, and over TCP alone.
macro_rules! test_matrix {
    ($($name:ident),+ $(,)?) => {$(
        mod $name {
            use tercet::Paths;

            use crate::support::run_with_paths;

            #[tokio::test]
            async fn current_thread() -> anyhow::Result<()> {
                run_with_paths(Paths::Auto, super::$name()).await
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 3)]
            async fn multi_thread() -> anyhow::Result<()> {
                run_with_paths(Paths::Auto, super::$name()).await
            }

            #[tokio::test]
            async fn tcp_only() -> anyhow::Result<()> {
                run_with_paths(Paths::TcpOnly, super::$name()).await
            }
        }
    )+};
}

pub(crate) use test_matrix;
