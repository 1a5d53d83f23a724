//! `tercet host`, `tercet fetch`, and the blobs of `tercet call`.

use std::io::{self, BufRead, BufReader};
use std::path::PathBuf;
use std::process::Child;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value as Json, json};
use tercet::{ByteStream, CallInfo, Interceptor, Node};
use tercet_blob::{BlobConfig, BlobHash, BlobRef, Blobs, Storage};
use tokio::sync::Notify;

use crate::fixture::{Fixture, Output, wait_until};

pub const LARGE_LENGTH: usize = 24 << 20;
pub const BLOB_ARGUMENT: &str = r#"{"blob": {"$blob": "input"}}"#;

#[tercet::interface(concurrent)]
trait Store {
    /// Saves `blob`, and returns the bytes that an earlier upload had left. It fails at `max_bytes`.
    async fn put(&self, blob: BlobRef, max_bytes: Option<u64>) -> Result<u64, String>;
    async fn put_in_background(&self, blob: BlobRef);
    /// Reads `blob` `count` times, at intervals of 100 ms.
    async fn read_repeatedly(&self, blob: BlobRef, count: u32);
    /// Keeps `blob` without reading it.
    async fn keep(&self, blob: BlobRef, has_result: bool);
    async fn forward(&self, blob: BlobRef, store: StoreRef) -> Result<u64, String>;
    async fn get(&self) -> (StoreRef, BlobRef, ByteStream);
    async fn keep_beside_log(&self, blob: BlobRef) -> ByteStream {
        self.keep(blob, true).await;
        b"log\n".to_vec().into()
    }
    async fn get_stalled_log(&self, blob: BlobRef) -> ByteStream {
        drop(blob);
        ByteStream::from_stream(futures_util::stream::pending())
    }
    async fn read_back(&self, blob: BlobRef) -> ByteStream;
}

#[derive(Clone)]
struct FileStore {
    blobs: Blobs,
    path: PathBuf,
}

impl Store for FileStore {
    async fn put(&self, blob: BlobRef, max_bytes: Option<u64>) -> Result<u64, String> {
        let (initial_bytes, limit) = (Arc::new(Mutex::new(None)), Arc::new(Notify::new()));
        let (recorded_bytes, limit_sender) = (initial_bytes.clone(), limit.clone());
        let fetch = self.blobs.fetch(&blob).on_progress(move |progress| {
            recorded_bytes.lock().unwrap().get_or_insert(progress.verified_bytes);
            if max_bytes.is_some_and(|max_bytes| progress.verified_bytes >= max_bytes) {
                limit_sender.notify_one();
            }
        });
        tokio::select! {
            biased;
            () = limit.notified() => return Err("max_bytes was reached".into()),
            result = fetch.save(&self.path) => result.map_err(|error| error.to_string())?,
        };
        Ok(initial_bytes.lock().unwrap().unwrap())
    }

    async fn put_in_background(&self, blob: BlobRef) {
        let store = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(200)).await;
            store.put(blob, None).await
        });
    }

    async fn read_repeatedly(&self, blob: BlobRef, count: u32) {
        for _ in 0..count {
            self.blobs.fetch(&blob).to_bytes().await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    async fn keep(&self, blob: BlobRef, has_result: bool) {
        let task = tokio::spawn(async move {
            let _unread = blob;
            std::future::pending::<()>().await
        });
        if !has_result {
            task.await.unwrap();
        }
    }

    async fn forward(&self, blob: BlobRef, store: StoreRef) -> Result<u64, String> {
        store.put(blob, None).await.map_err(|error| error.to_string())?
    }

    async fn read_back(&self, blob: BlobRef) -> ByteStream {
        self.blobs.fetch(&blob).to_bytes().await.unwrap().into()
    }

    async fn get(&self) -> (StoreRef, BlobRef, ByteStream) {
        let blob = self.blobs.host_file(&self.path).await.unwrap();
        (StoreRef::new(self.blobs.node(), self.clone()), blob, b"log".to_vec().into())
    }
}

/// Writes `NAME.uri` for a store whose file is `NAME.data`.
fn publish_store(fixture: &Fixture, node: &Node, name: &str) {
    let store =
        FileStore { blobs: Blobs::new(node, BlobConfig::default()), path: fixture.get_path(&format!("{name}.data")) };
    fixture.write_file(&format!("{name}.uri"), node.publish(name, &StoreRef::new(node, store)).unwrap().expose());
}

pub fn start_store() -> Fixture {
    let fixture = Fixture::start();
    publish_store(&fixture, &fixture.node, "store");
    fixture
}

pub fn create_content(length: usize) -> String {
    let mut content: String = (0..=length / 1000).map(|index| format!("{index:<999}\n")).collect();
    content.truncate(length);
    content
}

/// A running `tercet host --json`, and the line that it has printed.
struct Host(Option<Child>, Json);

impl Host {
    fn start(fixture: &Fixture, arguments: &[&str]) -> Self {
        let mut child = fixture.spawn_command(&[&["host", "input", "--json"], arguments].concat());
        let mut line = String::new();
        BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(!line.is_empty(), "{:?}", Output::wait_for(child));
        Self(Some(child), serde_json::from_str(&line).unwrap())
    }

    fn stop(mut self) -> Output {
        stop_command(self.0.take().unwrap(), Signal::TERM)
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.0.take().map(|child| stop_command(child, Signal::KILL));
    }
}

pub fn stop_command(child: Child, signal: Signal) -> Output {
    kill_process(Pid::from_child(&child), signal).unwrap();
    Output::wait_for(child)
}

/// Its reads wait while `remaining_bytes` is too low.
pub struct LimitedStorage {
    content: String,
    pub remaining_bytes: AtomicU64,
}

impl Storage for LimitedStorage {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let subtract = |remaining: u64| remaining.checked_sub(buffer.len() as u64);
        wait_until(|| self.remaining_bytes.fetch_update(Ordering::SeqCst, Ordering::SeqCst, subtract).is_ok());
        buffer.copy_from_slice(&self.content.as_bytes()[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

/// Writes `blob.uri` for a blob whose host sends half of it.
pub fn publish_limited_blob(fixture: &Fixture) -> (Blobs, Arc<LimitedStorage>) {
    let remaining_bytes = AtomicU64::new(LARGE_LENGTH as u64 * 3 / 2);
    let storage = Arc::new(LimitedStorage { content: create_content(LARGE_LENGTH), remaining_bytes });
    let blobs = Blobs::new(&fixture.node, BlobConfig::default());
    let blob = fixture.runtime.block_on(blobs.host_storage(storage.clone(), LARGE_LENGTH as u64)).unwrap();
    fixture.write_file("blob.uri", fixture.node.publish("blob", &blob).unwrap().expose());
    (blobs, storage)
}

/// Returns the bytes that the partial files in the fixture's directory occupy.
pub fn count_partial_bytes(fixture: &Fixture) -> u64 {
    let directory = fixture.get_path(&format!(".tercet-partial-{}", rustix::process::geteuid().as_raw()));
    let files = fs::read_dir(directory).into_iter().flatten().flatten().flat_map(|entry| entry.metadata());
    files.map(|metadata| std::os::unix::fs::MetadataExt::blocks(&metadata) * 512).sum()
}

#[test]
fn host_and_fetch_files() {
    let fixture = Fixture::start();
    for length in [0, 1000, 3_000_000] {
        let content = create_content(length);
        let hash = BlobHash::compute(content.as_bytes()).to_string();
        fixture.write_file("input", &content);
        let host = Host::start(&fixture, &["--listen", "127.0.0.1:0", "--save-uri", "blob.uri"]);
        assert_eq!(host.1, json!({ "uri": null, "hash": hash, "bytes": length }));
        let result = fixture.run_command(&["fetch", "@blob.uri", "-o", "output", "--hash", &hash, "--json"]);
        assert_eq!(result.expect_json(), json!({ "path": "output", "bytes": length, "hash": hash }));
        assert!(fixture.read_file("output") == content, "length = {length}");
        let output = fixture.run_command(&["fetch", "@blob.uri", "-o", "-"]);
        assert_eq!(output.stderr, format!("{hash}  -\n"));
        assert!(output.expect_text() == content, "length = {length}");
        host.stop().expect_text();
    }
}

#[test]
fn uri_depends_on_the_key_and_the_content() {
    let fixture = Fixture::start();
    let get_uri = |content| {
        fixture.write_file("input", content);
        let arguments = ["--listen", "127.0.0.1:0", "--advertise", "127.0.0.1:1", "--key", "host.key"];
        Host::start(&fixture, &arguments).1["uri"].as_str().unwrap().to_owned()
    };
    assert_eq!(get_uri("first"), get_uri("first"));
    assert_ne!(get_uri("first"), get_uri("second"));
}

#[test]
fn refuse_invalid_input_and_keep_the_existing_file() {
    let fixture = Fixture::start();
    fixture.write_file("input", "content");
    fixture.write_file("output", "original");
    let host_file =
        |arguments: &[&str]| fixture.run_command(&[&["host", "--listen", "127.0.0.1:0"], arguments].concat());
    host_file(&["missing"]).expect_failure(2, "missing");
    host_file(&["."]).expect_failure(2, "not a regular file");
    host_file(&["input", "--save-uri", "./input"]).expect_failure(2, "would replace");
    host_file(&["input", "--key", "host.key", "--save-uri", "host.key"]).expect_failure(2, "would replace");
    host_file(&["input", "--save-uri", "host.key"]).expect_failure(2, "is a key file");
    fixture.run_command(&["host", "input"]).expect_failure(2, "--listen");
    fixture.call_service(&["echo", r#"{"value": {"$blob": "-"}}"#]).expect_failure(2, "regular file");

    let address = crate::address::allocate_address().to_string();
    let host = Host::start(&fixture, &["--listen", &address, "--save-uri", "blob.uri"]);
    let fetch = |arguments: &[&str]| fixture.run_command(&[&["fetch", "-o", "output"], arguments].concat());
    fetch(&["@blob.uri", "--hash", &"0".repeat(64), "--json"]).expect_failure(1, "invalid_blob");
    fetch(&["@blob.uri", "--max-length", "6"]).expect_failure(1, "has 7 bytes");
    fetch(&["@blob.uri", "--location", "a//b"]).expect_failure(2, "empty component");
    fetch(&["@service.uri"]).expect_failure(2, "not a blob");
    fixture.run_command(&["fetch", "@blob.uri", "-o", "missing/output"]).expect_failure(2, "cannot create");
    host.stop();
    fetch(&["@blob.uri", "--connect-timeout", "300ms"]).expect_failure(3, &address);
    assert_eq!(fixture.read_file("output"), "original");
}

#[test]
fn continue_a_fetch_after_a_signal_or_a_timeout() {
    for signal in [Some(Signal::INT), Some(Signal::KILL), None] {
        let fixture = Fixture::start();
        fixture.write_file("output", "original");
        let (blobs, storage) = publish_limited_blob(&fixture);
        let command = ["fetch", "@blob.uri", "-o", "output", "--timeout", if signal.is_some() { "30s" } else { "3s" }];
        let child = fixture.spawn_command(&command);
        wait_until(|| count_partial_bytes(&fixture) >= LARGE_LENGTH as u64 / 4);
        match signal {
            Some(Signal::KILL) => drop(stop_command(child, Signal::KILL)),
            Some(signal) => drop(stop_command(child, signal).expect_failure(5, "repeat the command")),
            None => drop(Output::wait_for(child).expect_failure(5, "repeat the command")),
        }
        assert_eq!(fixture.read_file("output"), "original");

        // Another host has no read of the first fetch left to count.
        storage.remaining_bytes.store(u64::MAX, Ordering::SeqCst);
        let blobs = Blobs::new(blobs.node(), BlobConfig::default());
        let blob = fixture.runtime.block_on(blobs.host_bytes(storage.content.clone())).unwrap();
        fixture.write_file("blob.uri", fixture.node.publish("copy", &blob).unwrap().expose());
        fixture.run_command(&command[..4]).expect_text();
        assert!(fixture.read_file("output") == storage.content, "signal = {signal:?}");
        let sent_bytes = blobs.statistics().sent_bytes;
        assert!(sent_bytes < LARGE_LENGTH as u64 * 9 / 10, "signal = {signal:?}, sent_bytes = {sent_bytes}");
        assert_eq!(count_partial_bytes(&fixture), 0);
    }
}

#[test]
fn listening_fetch_serves_a_later_one() {
    let fixture = Fixture::start();
    let (_blobs, storage) = publish_limited_blob(&fixture);
    storage.remaining_bytes.store(u64::MAX, Ordering::SeqCst);
    let first = ["fetch", "@blob.uri", "-o", "first", "--listen", "127.0.0.1:0", "--serve-for", "1m"];
    let mut child = fixture.spawn_command(&first);
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    // The host can send only the last range, which proves the length.
    storage.remaining_bytes.store(1 << 20, Ordering::SeqCst);
    let output = fixture.run_command(&["fetch", "@blob.uri", "-o", "second"]);
    storage.remaining_bytes.store(u64::MAX, Ordering::SeqCst);
    stop_command(child, Signal::INT).expect_text();
    output.expect_text();
    assert!(fixture.read_file("second") == storage.content);
}

#[test]
fn fetch_without_listen_offers_its_copy_to_no_peer() {
    let fixture = Fixture::start();
    let (_blobs, storage) = publish_limited_blob(&fixture);
    let uri = tercet::Uri::load(fixture.get_path("blob.uri")).unwrap();
    let peer = fixture.runtime.block_on(Node::bind("127.0.0.1:0")).unwrap();
    let peer_blobs = Blobs::new(&peer, BlobConfig::default());
    fixture.runtime.spawn(peer_blobs.fetch_uri(&uri).to_bytes());
    wait_until(|| peer_blobs.statistics().received_bytes >= LARGE_LENGTH as u64 / 4);
    let child = fixture.spawn_command(&["fetch", "@blob.uri", "-o", "output"]);
    // The command would give its source to the peer before its first read there.
    wait_until(|| peer_blobs.statistics().sent_bytes >= 1 << 20);
    let sessions = peer.peers().into_iter().filter(|session| session.node_id != fixture.node.id());
    let source_counts = Vec::from_iter(sessions.map(|session| session.held_reference_count));
    storage.remaining_bytes.store(u64::MAX, Ordering::SeqCst);
    Output::wait_for(child).expect_text();
    assert_eq!(source_counts, [0]);
}

#[test]
fn every_call_of_a_fetch_has_the_metadata() {
    struct TokenCheck;

    impl Interceptor for TokenCheck {
        fn before_handler(&self, call: &mut CallInfo) -> Result<(), String> {
            if call.metadata().get("token") == Some("valid") { Ok(()) } else { Err("invalid token".into()) }
        }
    }

    let fixture = Fixture::start();
    let builder = Node::builder().listen("127.0.0.1:0".parse().unwrap()).interceptor(TokenCheck);
    let node = fixture.runtime.block_on(builder.start()).unwrap();
    let blob = fixture.runtime.block_on(Blobs::new(&node, BlobConfig::default()).host_bytes(create_content(1 << 20)));
    fixture.write_file("blob.uri", node.publish("blob", &blob.unwrap()).unwrap().expose());
    fixture.run_command(&["fetch", "@blob.uri", "-o", "output"]).expect_failure(3, "invalid token");
    fixture.run_command(&["fetch", "@blob.uri", "-o", "output", "--metadata", "token=valid"]).expect_text();
}

#[test]
fn match_outputs_to_the_blobs_and_streams_of_a_result() {
    let (fixture, content) = (start_store(), create_content(1_000_000));
    fixture.write_file("store.data", &content);
    let result = fixture.run_command(&["call", "@store.uri", "get", "-o", "output", "-o", "log"]).expect_json();
    let hash = BlobHash::compute(content.as_bytes());
    assert!(result[0]["$reference"].is_string(), "{result}");
    assert_eq!(result[1], json!({ "$blob": { "path": "output", "bytes": content.len(), "hash": hash } }));
    assert!(fixture.read_file("output") == content && fixture.read_file("log") == "log");

    let result = fixture.run_command(&["call", "@store.uri", "get", "-o", "only"]).expect_json();
    assert!(result[1]["$reference"].is_string() && fixture.read_file("only") == "log", "{result}");
}

#[test]
fn continue_an_interrupted_upload() {
    let (fixture, content) = (start_store(), create_content(LARGE_LENGTH));
    fixture.write_file("input", &content);
    let arguments = json!({ "blob": { "$blob": "input" }, "max_bytes": LARGE_LENGTH / 4 }).to_string();
    fixture.run_command(&["call", "@store.uri", "put", &arguments]).expect_failure(1, "returned Err");
    let result = fixture.run_command(&["call", "@store.uri", "put", BLOB_ARGUMENT]).expect_json();
    assert!(result["Ok"].as_u64().unwrap() >= LARGE_LENGTH as u64 / 4, "{result}");
    assert!(fixture.read_file("store.data") == content);
}

#[test]
fn serve_an_upload_that_outlasts_its_call() {
    let (fixture, content) = (start_store(), create_content(3_000_000));
    fixture.write_file("input", &content);
    fixture.run_command(&["call", "@store.uri", "put_in_background", BLOB_ARGUMENT]).expect_json();
    assert!(fixture.read_file("store.data") == content);
}

#[test]
fn timeout_of_an_upload_is_the_time_without_progress() {
    let fixture = start_store();
    fixture.write_file("input", "content");
    let call_store = |method, name: &str, value: Json| {
        let arguments = json!({ "blob": { "$blob": "input" }, name: value }).to_string();
        fixture.run_command(&["call", "@store.uri", method, &arguments, "--timeout", "3s"])
    };
    thread::scope(|scope| {
        scope.spawn(|| call_store("read_repeatedly", "count", json!(40)).expect_json());
        scope.spawn(|| call_store("keep", "has_result", json!(false)).expect_failure(4, "no progress"));
        scope.spawn(|| call_store("keep", "has_result", json!(true)).expect_failure(5, "neither read"));
    });
}

#[test]
fn listening_command_hands_a_blob_to_a_third_node() {
    let (fixture, content) = (start_store(), create_content(1_000_000));
    let third_node = fixture.runtime.block_on(Node::bind("127.0.0.1:0")).unwrap();
    publish_store(&fixture, &third_node, "third");
    fixture.write_file("input", &content);
    let arguments = r#"{"blob": {"$blob": "input"}, "store": {"$reference": "@third.uri"}}"#;
    fixture.run_command(&["call", "@store.uri", "forward", arguments, "--listen", "127.0.0.1:0"]).expect_json();
    assert!(fixture.read_file("third.data") == content);
}
