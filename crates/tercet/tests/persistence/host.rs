//! A host process whose counters are files.

use std::io::{self, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tercet::*;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

pub use crate::address::allocate_address;
pub use crate::memory_directory::create_memory_directory;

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
    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
    async fn open_sibling(&self, context: Context, key: u64) -> CounterRef;
    async fn get_process_id(&self) -> u32 {
        std::process::id()
    }
    /// Returns the stream's length, or `None` if it fails.
    async fn upload(&self, stream: ByteStream) -> Option<u64> {
        tokio::io::copy(&mut { stream }, &mut tokio::io::sink()).await.ok()
    }
}

#[interface]
pub trait Store {
    async fn open(&self, context: Context, key: u64) -> CounterRef;
    async fn open_ordinary(&self, context: Context, key: u64) -> CounterRef;
    /// The revoker is the host's own.
    async fn open_revocable(&self, context: Context, key: u64) -> CounterRef;
    /// The giver is the host itself.
    async fn issue_gift(&self, context: Context, key: u64, recipient: NodeId) -> Certificate;
    async fn evict(&self, context: Context, peer: NodeId) -> Result<usize, String>;
    async fn count_loads(&self) -> u32;
    /// The child keeps the host's descriptors until its standard input ends.
    async fn fork_child(&self);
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

    async fn issue_gift(&self, context: Context, key: u64, recipient: NodeId) -> Certificate {
        self.open(context, key).await.issue_certificate(recipient).await.unwrap()
    }

    async fn evict(&self, context: Context, peer: NodeId) -> Result<usize, String> {
        context.node().evict_durably(peer).await.map_err(|error| error.to_string())
    }

    async fn count_loads(&self) -> u32 {
        LOAD_COUNT.load(Relaxed)
    }

    #[expect(unsafe_code, reason = "`fork` has no safe wrapper")]
    async fn fork_child(&self) {
        use nix::libc;
        // SAFETY: the child makes only async-signal-safe calls, and `read` writes at most the buffer's one byte.
        unsafe {
            let child_id = libc::fork();
            if child_id == 0 {
                libc::read(libc::STDIN_FILENO, [0_u8].as_mut_ptr().cast(), 1);
                libc::_exit(0);
            }
            assert!(child_id > 0, "cannot fork: {}", io::Error::last_os_error());
        }
    }
}

/// Prints the store's URI or an error, and shuts down when the standard input ends. If the file `grace_period_ms` exists, it also
/// stops for a successor, and its shutdown, also at SIGTERM, is one for a restart. It prints its report.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "the other tests start it as a process"]
async fn run_host() {
    serve_directory().await
}

/// Like [`run_host`], with only 16 free descriptors.
#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "the other tests start it as a process"]
async fn run_host_with_eight_threads() {
    if std::env::var_os(DIRECTORY_VARIABLE).is_some() {
        let mut files = Vec::from_iter(std::iter::from_fn(|| std::fs::File::open("/dev/null").ok()));
        files.truncate(files.len() - 16);
        serve_directory().await
    }
}

async fn serve_directory() {
    let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from) else { return };
    let store = FileStore(directory.clone());
    let grace_period = std::fs::read_to_string(directory.join("grace_period_ms")).ok();
    let builder = Node::builder()
        .key(NodeKey::load_or_generate(directory.join("key")).unwrap())
        .listen(std::fs::read_to_string(directory.join("address")).unwrap().parse().unwrap())
        .config(Config::load(directory.join("config.toml")).unwrap());
    let is_stateless = directory.join("is_stateless").exists();
    let persistent_builder =
        builder.clone().state_directory(directory.join("tercet")).object_loader(move |node, key| {
            let path = directory.join(u64::from_be_bytes(key.as_bytes().try_into().unwrap()).to_string());
            async move {
                LOAD_COUNT.fetch_add(1, Relaxed);
                match std::fs::read(&path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
                    result => result.map(|_| Some(CounterRef::new(&node, FileCounter(path)))),
                }
            }
        });
    let node = match if is_stateless { builder } else { persistent_builder }.start().await {
        Ok(node) => node,
        Err(error) => return eprintln!("{error}"),
    };
    let mut termination = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::terminate()).unwrap();
    eprintln!("{}", node.publish("store", &StoreRef::new(&node, store)).unwrap().expose());
    let input = tokio::task::spawn_blocking(|| io::stdin().read(&mut [0]));
    let Some(grace_period) = grace_period.map(|text| Duration::from_millis(text.parse().unwrap())) else {
        return input.then(|_| node.shutdown()).await;
    };
    let report = tokio::select! {
        report = node.shutdown_for_successor(grace_period) => report,
        _ = input => node.shutdown_for_restart(grace_period).await,
        _ = termination.recv() => node.shutdown_for_restart(grace_period).await,
    };
    eprintln!("{report:?}");
    std::process::exit(0);
}

pub struct Host {
    pub process: Option<Child>,
    directory: TempDir,
    pub uri: Uri,
}

impl Host {
    pub async fn start(config: &str) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), config).await
    }

    /// Starts a host that hands its node over. The path of its state directory is too long for a socket address.
    pub async fn start_restartable(config: &str, grace_period: Duration) -> Self {
        let directory = create_memory_directory(&"x".repeat(120));
        std::fs::write(directory.path().join("grace_period_ms"), grace_period.as_millis().to_string()).unwrap();
        Self::start_in(directory, config).await
    }

    async fn start_in(directory: TempDir, config: &str) -> Self {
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
        kill_process(get_pid(self.process.as_ref().unwrap()), signal).unwrap();
    }

    /// Returns the command of a further process, which `sh` starts after `script`.
    pub fn create_command(&self, script: &str) -> Command {
        create_command(self.directory.path(), script)
    }

    /// Waits until `process` serves, and returns the process that it replaces.
    pub async fn adopt_process(&mut self, mut process: Child) -> Option<Child> {
        assert_eq!(read_line(&mut process).await, self.uri.expose());
        self.process.replace(process)
    }

    /// Starts a successor, and returns the report of its predecessor.
    pub async fn take_over(&mut self) -> String {
        let mut predecessor = self.adopt_process(self.create_command("").spawn().unwrap()).await.unwrap();
        read_line(&mut predecessor).await
    }

    /// Returns the report once the process has exited.
    pub async fn stop_for_restart(&mut self) -> String {
        let mut process = self.process.take().unwrap();
        drop(process.stdin.take());
        let report = read_line(&mut process).await;
        assert!(process.wait().await.unwrap().success());
        report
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

fn create_command(directory: &Path, script: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("{script}\nexec \"$0\" \"$@\"")]).arg(std::env::current_exe().unwrap());
    command.args(["host::run_host", "--exact", "--ignored", "--nocapture"]).env(DIRECTORY_VARIABLE, directory);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true);
    command
}

async fn spawn_process(directory: &Path) -> (Child, String) {
    let mut process = create_command(directory, "").spawn().unwrap();
    let line = read_line(&mut process).await;
    (process, line)
}

pub async fn read_line(process: &mut Child) -> String {
    let mut lines = BufReader::with_capacity(1, process.stderr.as_mut().unwrap()).lines();
    tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap()
}

pub fn get_pid(process: &Child) -> Pid {
    Pid::from_raw(process.id().unwrap() as i32).unwrap()
}

/// Adds to `counter` until `action` has ended, and once more. Checks that each call ran at most once and in order, and returns
/// how many had an unknown outcome.
pub async fn count_unknown_calls(counter: &CounterRef, action: impl Future<Output = ()>) -> u64 {
    let (mut total, mut unknown_count, mut uncertain_count) = (counter.get().await.unwrap(), 0, 0);
    let has_ended = std::cell::Cell::new(false);
    let load = async {
        loop {
            let is_last = has_ended.get();
            for result in
                futures_util::future::join_all([counter.add(1), counter.add(1)].map(IntoFuture::into_future)).await
            {
                match result {
                    Ok(actual) => {
                        assert!((1..=1 + uncertain_count).contains(&(actual - total)), "{actual} follows {total}");
                        (total, uncertain_count) = (actual, 0);
                    }
                    Err(CallError::OutcomeUnknown(_)) => {
                        (unknown_count, uncertain_count) = (unknown_count + 1, uncertain_count + 1)
                    }
                    Err(error) => panic!("a call has failed: {error}"),
                }
            }
            if is_last && uncertain_count == 0 {
                return;
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::join!(load, action.map(|()| has_ended.set(true)));
    unknown_count
}

/// Receives up to `length` bytes from a Unix socket, with their descriptors.
pub fn receive_with_descriptors(socket: &impl AsFd, length: usize) -> (Vec<u8>, Vec<OwnedFd>) {
    use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
    let (mut bytes, mut space) = (vec![0; length], [std::mem::MaybeUninit::uninit(); 1024]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let result = recvmsg(socket, &mut [io::IoSliceMut::new(&mut bytes)], &mut control, RecvFlags::CMSG_CLOEXEC);
    bytes.truncate(result.map_or(0, |result| result.bytes));
    let list_descriptors = |message| match message {
        RecvAncillaryMessage::ScmRights(descriptors) => descriptors.collect(),
        _ => Vec::new(),
    };
    (bytes, control.drain().flat_map(list_descriptors).collect())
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
