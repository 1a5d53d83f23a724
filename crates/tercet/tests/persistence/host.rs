//! A host process whose counters are files.

use std::io::{self, Read};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tercet::*;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

const DIRECTORY_VARIABLE: &str = "TERCET_TEST_HOST_DIRECTORY";
pub const TIMEOUT: Duration = Duration::from_secs(20);

static LOAD_COUNT: AtomicU32 = AtomicU32::new(0);

#[interface]
pub trait Counter {
    /// Returns the stored total.
    async fn add(&self, amount: u64) -> u64;
    async fn get(&self) -> u64;
    /// Adds 100, and never returns.
    async fn hang(&self);
    async fn open_sibling(&self, context: Context, key: u64) -> CounterRef;
}

#[interface]
pub trait Store {
    async fn open(&self, context: Context, key: u64) -> CounterRef;
    async fn open_ordinary(&self, context: Context, key: u64) -> CounterRef;
    /// The revoker is the host's own.
    async fn open_revocable(&self, context: Context, key: u64) -> CounterRef;
    async fn evict(&self, context: Context, peer: NodeId) -> Result<usize, String>;
    async fn count_loads(&self) -> u32;
}

#[interface]
pub trait Recipient {
    async fn accept(&self, counter: CounterRef);
}

impl Recipient for tokio::sync::mpsc::UnboundedSender<CounterRef> {
    async fn accept(&self, counter: CounterRef) {
        _ = self.send(counter);
    }
}

struct FileCounter(PathBuf);

impl Counter for FileCounter {
    async fn add(&self, amount: u64) -> u64 {
        let total = self.get().await + amount;
        std::fs::write(self.0.with_extension("new"), total.to_string()).unwrap();
        std::fs::rename(self.0.with_extension("new"), &self.0).unwrap();
        total
    }

    async fn get(&self) -> u64 {
        std::fs::read_to_string(&self.0).unwrap().parse().unwrap()
    }

    async fn hang(&self) {
        self.add(100).await;
        std::future::pending().await
    }

    async fn open_sibling(&self, context: Context, key: u64) -> CounterRef {
        FileStore(self.0.parent().unwrap().into()).open(context, key).await
    }
}

struct FileStore(PathBuf);

impl Store for FileStore {
    async fn open(&self, context: Context, key: u64) -> CounterRef {
        if self.0.join(key.to_string()).exists() {
            return context.node().load_persistent(key.into()).await.unwrap();
        }
        context.node().clone().host_persistent(key.into(), self.open_ordinary(context, key).await).unwrap()
    }

    async fn open_ordinary(&self, context: Context, key: u64) -> CounterRef {
        std::fs::write(self.0.join(key.to_string()), "0").unwrap();
        CounterRef::new(context.node(), FileCounter(self.0.join(key.to_string())))
    }

    async fn open_revocable(&self, context: Context, key: u64) -> CounterRef {
        self.open(context, key).await.revocable().0
    }

    async fn evict(&self, context: Context, peer: NodeId) -> Result<usize, String> {
        context.node().evict_durably(peer).await.map_err(|error| error.to_string())
    }

    async fn count_loads(&self) -> u32 {
        LOAD_COUNT.load(Relaxed)
    }
}

/// Prints the store's URI or an error, and shuts down when the standard input ends.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "the other tests start it as a process"]
async fn run_host() {
    let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from) else { return };
    let store = FileStore(directory.clone());
    let builder = Node::builder()
        .key(NodeKey::load_or_generate(directory.join("key")).unwrap())
        .listen(std::fs::read_to_string(directory.join("address")).unwrap().parse().unwrap())
        .config(Config::load(directory.join("config.toml")).unwrap())
        .state_directory(directory.join("tercet"))
        .object_loader(move |node, key| {
            let path = directory.join(u64::from_be_bytes(key.as_bytes().try_into().unwrap()).to_string());
            async move {
                LOAD_COUNT.fetch_add(1, Relaxed);
                match std::fs::read(&path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
                    result => result.map(|_| Some(CounterRef::new(&node, FileCounter(path)))),
                }
            }
        });
    let node = match builder.start().await {
        Ok(node) => node,
        Err(error) => return eprintln!("{error}"),
    };
    eprintln!("{}", node.publish("store", &StoreRef::new(&node, store)).unwrap().expose());
    _ = tokio::task::spawn_blocking(|| io::stdin().read(&mut [0])).await;
    node.shutdown().await;
}

pub struct Host {
    process: Option<Child>,
    directory: TempDir,
    pub uri: Uri,
}

pub fn allocate_address() -> SocketAddr {
    static COUNT: AtomicU8 = AtomicU8::new(1);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    ([127, COUNT.fetch_add(1, Relaxed), middle, low.clamp(1, 254)], 7400 + u16::from(high) * 256 + u16::from(low))
        .into()
}

impl Host {
    pub async fn start(config: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("address"), allocate_address().to_string()).unwrap();
        std::fs::write(directory.path().join("config.toml"), config).unwrap();
        let (process, line) = spawn_process(directory.path()).await;
        Self { process: Some(process), uri: line.parse().expect(&line), directory }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub async fn connect(&self, node: &Node) -> StoreRef {
        node.connect(&self.uri).await.unwrap()
    }

    /// Returns a new node, and its confirmed reference to the counter with `key`.
    pub async fn open_counter(&self, key: u64) -> (Node, CounterRef) {
        let node = start_node().await;
        let counter = self.connect(&node).await.open(key).await.unwrap();
        counter.ready().await.unwrap();
        (node, counter)
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.process.as_ref().unwrap().id().unwrap() as i32).unwrap(), signal).unwrap();
    }

    pub async fn kill(&mut self) {
        self.process.take().unwrap().kill().await.unwrap();
    }

    pub async fn shut_down(&mut self) {
        assert!(self.process.take().unwrap().wait().await.unwrap().success());
    }

    pub async fn resume(&mut self) {
        let (process, line) = spawn_process(self.directory.path()).await;
        assert_eq!(line, self.uri.expose());
        self.process = Some(process);
    }

    pub async fn restart(&mut self) {
        self.kill().await;
        self.resume().await;
    }

    /// Starts a further process, and returns its error.
    pub async fn read_start_error(&self) -> String {
        spawn_process(self.directory.path()).await.1
    }
}

async fn spawn_process(directory: &Path) -> (Child, String) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["host::run_host", "--exact", "--ignored", "--nocapture"]).env(DIRECTORY_VARIABLE, directory);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut process = command.spawn().unwrap();
    let line = BufReader::new(process.stderr.as_mut().unwrap()).lines().next_line().await.unwrap().unwrap();
    (process, line)
}

pub async fn start_node() -> Node {
    Node::builder().start().await.unwrap()
}

/// Returns a new node, and its confirmed gift of `counter`.
pub async fn give_counter(counter: &CounterRef) -> (Node, CounterRef) {
    let node = start_node().await;
    let gift: CounterRef = node.redeem(counter.issue_certificate(node.id()).await.unwrap());
    gift.get().await.unwrap();
    (node, gift)
}

pub async fn wait_for_state(counter: &CounterRef, expected: ReferenceState) {
    let state = tokio::time::timeout(TIMEOUT, counter.wait_for_state(|state| *state == expected)).await;
    assert_eq!(state, Ok(expected));
}

/// Makes the holder notice that its session is gone. Returns the total, or why the reference was not restored.
pub async fn read_after_restart(counter: &CounterRef) -> Result<u64, ReferenceError> {
    let result = match counter.get().await {
        Err(CallError::OutcomeUnknown(_)) => counter.get().await,
        result => result,
    };
    match result {
        Err(CallError::NotExecuted(RejectReason::BrokenReference(error))) => Err(error),
        result => Ok(result.unwrap()),
    }
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait).await.unwrap();
}
