//! A host, a working directory and a way to run the command in it.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use futures_util::{StreamExt, stream};
use serde_json::Value as Json;
use tempfile::TempDir;
use tercet::{ByteStream, Context, Node, NodeKey, Remote, Value};
use tokio::runtime::Runtime;

/// Exercises each kind of argument and outcome.
#[tercet::interface]
pub trait Service {
    /// Returns the new total.
    async fn add(&self, amount: u64) -> u64;
    async fn add_to(&self, other: ServiceRef, amount: u64) -> Option<u64>;
    async fn fork(&self, total: u64) -> Result<ServiceRef, String>;
    async fn fork_with_length(&self, data: ByteStream) -> Result<ServiceRef, String>;
    /// Returns at once. The fork's `wait_for_total` can wait for the bytes of `data`.
    async fn fork_and_count(&self, data: ByteStream) -> ServiceRef;
    async fn wait_for_total(&self, total: u64) -> u64;
    /// Like `fork_and_count`, but revokes the fork after 2 s, and then adds 1.
    async fn lend_fork(&self, data: ByteStream) -> ServiceRef;
    async fn echo_beside_revoked_fork(&self, data: ByteStream) -> (ByteStream, ServiceRef);
    async fn count_options(&self, #[serde(flatten)] options: BTreeMap<String, u64>) -> u64;
    async fn echo(&self, value: Value) -> Value;
    async fn echo_stream(&self, data: ByteStream) -> ByteStream;
    async fn count_in_background(&self, data: ByteStream);
    /// Adds 1 for each byte, and then 100 for the end of `data` or 200 for an error.
    async fn count_to_end(&self, data: ByteStream);
    /// Keeps `data` without reading it.
    async fn keep_stream(&self, data: ByteStream);
    async fn drop_stream(&self, data: ByteStream);
    async fn get_two_streams(&self) -> (ByteStream, ByteStream);
    async fn get_failing_stream(&self) -> ByteStream;
    #[doc = "Never returns.\u{1b}[2J"]
    #[concurrent]
    async fn block(&self, context: Context);
}

struct Server {
    node: Node,
    total: Arc<AtomicU64>,
}

impl Service for Server {
    async fn add(&self, amount: u64) -> u64 {
        self.total.fetch_add(amount, Ordering::SeqCst) + amount
    }

    async fn add_to(&self, other: ServiceRef, amount: u64) -> Option<u64> {
        other.add(amount).await.ok()
    }

    async fn fork(&self, total: u64) -> Result<ServiceRef, String> {
        if total == 0 {
            return Err("total is 0".into());
        }
        Ok(ServiceRef::new(&self.node, Self { node: self.node.clone(), total: Arc::new(total.into()) }))
    }

    async fn fork_with_length(&self, mut data: ByteStream) -> Result<ServiceRef, String> {
        self.fork(tokio::io::copy(&mut data, &mut tokio::io::sink()).await.map_err(|error| error.to_string())?).await
    }

    async fn fork_and_count(&self, data: ByteStream) -> ServiceRef {
        let fork = Self { node: self.node.clone(), total: Arc::default() };
        fork.count_in_background(data).await;
        ServiceRef::new(&self.node, fork)
    }

    async fn lend_fork(&self, data: ByteStream) -> ServiceRef {
        let ((fork, revoker), total) = (self.fork_and_count(data).await.revocable(), self.total.clone());
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_secs(2)).await;
            revoker.revoke().await.unwrap();
            total.fetch_add(1, Ordering::SeqCst);
        });
        fork
    }

    async fn echo_beside_revoked_fork(&self, data: ByteStream) -> (ByteStream, ServiceRef) {
        let (fork, revoker) = self.fork(1).await.unwrap().revocable();
        revoker.revoke().await.unwrap();
        (ByteStream::from_stream(data), fork)
    }

    async fn wait_for_total(&self, total: u64) -> u64 {
        while self.total.load(Ordering::SeqCst) < total {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        total
    }

    async fn count_options(&self, options: BTreeMap<String, u64>) -> u64 {
        options.len() as u64
    }

    async fn echo(&self, value: Value) -> Value {
        value
    }

    async fn echo_stream(&self, data: ByteStream) -> ByteStream {
        ByteStream::from_stream(data)
    }

    async fn count_in_background(&self, mut data: ByteStream) {
        let total = self.total.clone();
        tokio::spawn(async move {
            while let Ok(Some(chunk)) = data.chunk().await {
                total.fetch_add(chunk.len() as u64, Ordering::SeqCst);
            }
        });
    }

    async fn count_to_end(&self, mut data: ByteStream) {
        let total = self.total.clone();
        tokio::spawn(async move {
            let mut chunk = data.chunk().await;
            while let Ok(Some(bytes)) = chunk {
                total.fetch_add(bytes.len() as u64, Ordering::SeqCst);
                chunk = data.chunk().await;
            }
            total.fetch_add(if chunk.is_ok() { 100 } else { 200 }, Ordering::SeqCst);
        });
    }

    async fn keep_stream(&self, data: ByteStream) {
        self.add(1).await;
        tokio::spawn(async move {
            let _unread = data;
            std::future::pending::<()>().await
        });
    }

    async fn drop_stream(&self, _: ByteStream) {}

    async fn get_two_streams(&self) -> (ByteStream, ByteStream) {
        (b"first".to_vec().into(), b"second".to_vec().into())
    }

    async fn get_failing_stream(&self) -> ByteStream {
        let error = stream::iter([Err(io::Error::other("disk failure"))]);
        ByteStream::from_stream(ByteStream::from(vec![0; 100_000]).chain(error))
    }

    async fn block(&self, context: Context) {
        self.add(1).await;
        context.cancelled().await;
    }
}

/// Its directory has `host.key`, `service.uri` and `admin.uri`.
pub struct Fixture {
    pub node: Node,
    total: Arc<AtomicU64>,
    directory: TempDir,
    pub runtime: Runtime,
}

impl Fixture {
    pub fn start() -> Self {
        Self::start_in(TempDir::new().unwrap())
    }

    pub fn start_in(directory: TempDir) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let key = NodeKey::generate();
        let builder = Node::builder().name("shard-3").key(key.clone()).listen(crate::address::allocate_address());
        let node = runtime.block_on(builder.start()).unwrap();
        let fixture = Self { node, total: Arc::default(), directory, runtime };

        let node = &fixture.node;
        let service = ServiceRef::new(node, Server { node: node.clone(), total: fixture.total.clone() });
        key.save(fixture.get_path("host.key")).unwrap();
        fixture.write_file("service.uri", node.publish("service", &service).unwrap().expose());
        fixture.write_file("admin.uri", node.publish_administration("admin").unwrap().expose());
        fixture
    }

    pub fn get_total(&self) -> u64 {
        self.total.load(Ordering::SeqCst)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), contents).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn count_files(&self) -> usize {
        fs::read_dir(&self.directory).unwrap().count()
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tercet"));
        command.args(arguments).current_dir(&self.directory).env("SERVICE_URI", self.read_file("service.uri"));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn spawn_command(&self, arguments: &[&str]) -> Child {
        self.create_command(arguments).spawn().unwrap()
    }

    pub fn run_command(&self, arguments: &[&str]) -> Output {
        Output::wait_for(self.spawn_command(arguments))
    }

    pub fn run_with_input(&self, arguments: &[&str], input: &str) -> Output {
        let mut child = self.spawn_command(arguments);
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        Output::wait_for(child)
    }

    /// Runs `tercet call @service.uri ARGUMENTS`.
    pub fn call_service(&self, arguments: &[&str]) -> Output {
        self.run_command(&[&["call", "@service.uri"], arguments].concat())
    }
}

#[derive(Debug)]
pub struct Output {
    pub status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    pub fn wait_for(child: Child) -> Self {
        let output = child.wait_with_output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { status: output.status.code(), stdout, stderr }
    }

    #[track_caller]
    pub fn expect_text(self) -> String {
        assert_eq!(self.status, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn expect_json(self) -> Json {
        serde_json::from_str(&self.expect_text()).unwrap()
    }

    #[track_caller]
    pub fn expect_failure(self, status: i32, message: &str) -> Self {
        assert!(
            self.status == Some(status) && self.stderr.contains(message),
            "expected {status}, {message:?}: {self:?}"
        );
        self
    }
}

#[track_caller]
pub fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is false after 20 s");
        thread::sleep(Duration::from_millis(5));
    }
}
