//! Keys, URI files, the peer filter and resumption.

use std::collections::HashSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, RwLock};
use std::time::Duration;

use anyhow::Result;
use tercet::{Config, Node, NodeBuilder, NodeKey, Paths, Reconnecting, ReferenceError, Remote, SessionError, Uri};

#[tercet::interface]
trait Counter {
    /// Returns the new count.
    async fn increment(&self) -> u64;
}

/// Clones share the count, so two nodes can host it.
#[derive(Clone, Default)]
struct SharedCounter(Arc<AtomicU64>);

impl Counter for SharedCounter {
    async fn increment(&self) -> u64 {
        self.0.fetch_add(1, Ordering::Relaxed) + 1
    }
}

fn create_host_builder() -> NodeBuilder {
    Node::builder().listen(([127, 0, 0, 1], 0).into())
}

async fn start_host(builder: NodeBuilder, counter: &SharedCounter) -> Result<(Node, Uri)> {
    let node = builder.start().await?;
    let uri = node.publish("counter", &CounterRef::new(&node, counter.clone()))?;
    Ok((node, uri))
}

async fn give_reference(reference: &CounterRef, recipient: &Node) -> Result<CounterRef> {
    Ok(recipient.redeem(reference.issue_certificate(recipient.id()).await?))
}

async fn wait_until(condition: impl Fn() -> bool) -> Result<()> {
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    Ok(tokio::time::timeout(Duration::from_secs(30), poll_condition).await?)
}

#[test]
fn save_a_uri_for_its_owner_only_even_over_a_readable_file() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let [key_path, uri_path] = ["node.key", "counter.uri"].map(|name| directory.path().join(name));
    fs::write(&uri_path, "x".repeat(100_000))?;
    fs::set_permissions(&uri_path, Permissions::from_mode(0o644))?;
    assert!(Uri::load(&uri_path).unwrap_err().to_string().contains("limit of 65536 bytes"));

    let uri = Uri::new(&NodeKey::load_or_generate(&key_path)?, "counter", ["shard.example:7400".parse()?]);
    uri.save(&uri_path)?;
    assert_eq!((NodeKey::load_or_generate(&key_path)?.id(), Uri::load(&uri_path)?), (uri.node_id(), uri));
    for path in [key_path, uri_path] {
        assert_eq!(path.metadata()?.permissions().mode() & 0o777, 0o600);
    }
    Ok(())
}

#[tokio::test]
async fn keep_no_state_for_a_peer_that_the_filter_refuses() -> Result<()> {
    let (giver, stranger) = (Node::builder().start().await?, Node::builder().start().await?);
    let (giver_id, counter) = (giver.id(), SharedCounter::default());
    let (host, uri) = start_host(create_host_builder().peer_filter(move |id| id == giver_id), &counter).await?;
    let reference: CounterRef = giver.connect(&uri).await?;

    let gift = give_reference(&reference, &stranger).await?;
    let early_call = gift.increment().await;
    for error in [gift.ready().await.unwrap_err(), stranger.connect::<CounterRef>(&uri).await.unwrap_err()] {
        assert!(matches!(error, ReferenceError::Session(SessionError::PeerRefused(_))), "{error}");
    }
    assert_eq!((early_call.ok(), reference.increment().await?), (None, 1));
    let statistics = host.statistics();
    assert_eq!((statistics.session_count, statistics.counters.certificates_accepted), (1, 0));
    Ok(())
}

#[tokio::test]
async fn let_a_filter_use_its_node_and_refuse_by_panicking() -> Result<()> {
    let (_host, uri) = start_host(create_host_builder(), &SharedCounter::default()).await?;
    let cell = Arc::new(OnceLock::<Node>::new());
    let filter_cell = Arc::downgrade(&cell);
    let filter = move |_| {
        let statistics = filter_cell.upgrade().unwrap().wait().statistics();
        assert!(statistics.counters.peers_refused > 0, "the filter panics the first time");
        true
    };
    let client = Node::builder().peer_filter(filter).start().await?;
    let client = cell.get_or_init(|| client);

    let error = client.connect::<CounterRef>(&uri).await.unwrap_err();
    assert!(matches!(error, ReferenceError::Session(SessionError::PeerNotAllowed(_))), "{error}");
    assert_eq!(client.connect::<CounterRef>(&uri).await?.increment().await?, 1);
    Ok(())
}

#[tokio::test]
async fn resume_sessions_and_fall_back_when_the_host_has_dropped_the_ticket() -> Result<()> {
    for paths in [Paths::Auto, Paths::TcpOnly] {
        let config = Config { paths, session_linger: Duration::ZERO, max_tickets: 1, ..Config::default() };
        let (host, uri) = start_host(create_host_builder().config(config.clone()), &SharedCounter::default()).await?;
        let start_client = || Node::builder().config(config.clone()).start();
        let (giver, first, second) = (start_client().await?, start_client().await?, start_client().await?);
        let reference: CounterRef = giver.connect(&uri).await?;

        for (expected, recipient) in (1..).zip([&first, &first, &second, &first, &first]) {
            assert_eq!(give_reference(&reference, recipient).await?.increment().await?, expected);
            wait_until(|| recipient.statistics().session_count == 0).await?;
        }
        let counters = host.statistics().counters;
        assert_eq!((counters.handshakes_completed, counters.handshakes_resumed), (6, 2));
        assert!(counters.tickets_rejected > 0);
    }
    Ok(())
}

/// The steps of "Replacing a key" in `docs/security.md`.
#[tokio::test]
async fn replace_a_hosts_key_without_a_failed_call() -> Result<()> {
    let (directory, counter) = (tempfile::tempdir()?, SharedCounter::default());
    let uri_path = directory.path().join("counter.uri");
    let (old_host, old_uri) = start_host(create_host_builder(), &counter).await?;
    old_uri.save(&uri_path)?;

    let allowed_ids = Arc::new(RwLock::new(HashSet::from([old_host.id()])));
    let filter_ids = allowed_ids.clone();
    let builder = Node::builder().peer_filter(move |id| filter_ids.read().unwrap().contains(&id));
    let (scheduler, worker) = (builder.clone().start().await?, builder.start().await?);
    let handle_path = uri_path.clone();
    let handle = Reconnecting::<CounterRef>::from_fn(&scheduler, move || Uri::load(&handle_path).unwrap());
    let mut running_job = Some(give_reference(&handle.ready().await?, &worker).await?);

    let new_key = NodeKey::generate();
    allowed_ids.write().unwrap().insert(new_key.id());
    let (new_host, new_uri) = start_host(create_host_builder().key(new_key), &counter).await?;
    new_uri.save(&uri_path)?;
    let retirement = tokio::spawn(async move {
        old_host.drain().await;
        old_host.shutdown_within(Duration::from_secs(10)).await
    });

    let mut call_count = 0;
    while !retirement.is_finished() {
        let job = give_reference(&handle.ready().await?, &worker).await?;
        for reference in running_job.iter().chain([&job]) {
            call_count += 1;
            assert_eq!(reference.increment().await?, call_count);
        }
        running_job.take_if(|_| job.object_id().unwrap().host() == new_host.id());
    }
    assert!(retirement.await?.is_clean() && running_job.is_none());
    allowed_ids.write().unwrap().remove(&old_uri.node_id());
    assert!(worker.connect::<CounterRef>(&old_uri).await.is_err());
    Ok(())
}

#[tokio::test]
async fn repeat_no_secret_that_is_given_in_place_of_another_value() -> Result<()> {
    let key = NodeKey::generate();
    for text in [key.expose(), Uri::new(&key, "name", ["127.0.0.1:1".parse()?]).expose()] {
        let errors = [
            format!("{:?}", text.parse::<tercet::Address>().unwrap_err()),
            format!("{:?}", Config::load(&text).unwrap_err()),
            format!("{:?}", Config::from_toml(&text).unwrap_err()),
            format!("{:?}", Config::from_toml(&format!("paths = '{text}'")).unwrap_err()),
            format!("{:?}", Node::bind(&text).await.unwrap_err()),
        ];
        assert!(errors.iter().all(|error| !error.contains(&text[14..30])), "{errors:#?}");
    }
    Ok(())
}
