//! A host process that is stopped starts no call whose deadline has passed meanwhile.

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tercet::{Bytes, Config, Node, Paths, Remote};

use crate::store::create_padding;

const HOST_VARIABLE: &str = "TERCET_TEST_PAUSED_HOST";
const TIMEOUT: Duration = Duration::from_millis(1500);

#[tercet::interface]
trait Counter {
    /// Returns the number of earlier calls.
    async fn count_call(&self, padding: Bytes) -> u32;
}

impl Counter for AtomicU32 {
    async fn count_call(&self, _padding: Bytes) -> u32 {
        self.fetch_add(1, Ordering::Relaxed)
    }
}

struct HostProcess(Child);

impl Drop for HostProcess {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Prints the URI of a counter, and serves it until the standard input ends.
async fn run_host() {
    let node = Node::builder().listen(([127, 0, 0, 1], 0).into()).start().await.unwrap();
    eprintln!("{}", node.publish("counter", &CounterRef::new(&node, AtomicU32::new(0))).unwrap().expose());
    _ = tokio::task::spawn_blocking(|| std::io::stdin().read(&mut [0])).await;
}

/// Returns how many of the calls that timed out during a pause have run.
async fn count_late_calls(paths: Paths, call_count: usize, padding_length: u64) -> u32 {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["paused_host_starts_no_expired_call", "--nocapture"]).env(HOST_VARIABLE, "1");
    let mut host =
        HostProcess(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    let uri = BufReader::new(host.0.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let node = Node::builder().config(Config { paths, ..Config::default() }).start().await.unwrap();
    let counter: CounterRef = node.connect(&uri.parse().unwrap()).await.unwrap();

    let pid = Pid::from_child(&host.0);
    kill_process(pid, Signal::STOP).unwrap();
    waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
    let calls = (0..call_count).map(|_| counter.with_timeout(TIMEOUT).count_call(create_padding(padding_length)));
    assert!(join_all(calls).await.iter().all(Result::is_err));
    tokio::time::sleep(TIMEOUT).await;
    kill_process(pid, Signal::CONT).unwrap();
    counter.count_call(Bytes::new()).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_host_starts_no_expired_call() {
    if std::env::var_os(HOST_VARIABLE).is_some() {
        return run_host().await;
    }
    // The larger batches exceed the congestion window and the socket's buffer.
    let cases = [Paths::Auto, Paths::TcpOnly].map(|paths| [(paths, 10, 0), (paths, 3000, 1000), (paths, 3, 500_000)]);
    let counts =
        join_all(cases.as_flattened().iter().map(|&(paths, count, length)| count_late_calls(paths, count, length)));
    assert_eq!(counts.await, [0; 6]);
}
