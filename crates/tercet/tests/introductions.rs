//! A peer filter that accepts the peers of a trusted giver.

#[path = "support/address.rs"]
mod address;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tercet::{Config, Context, Introduction, Node, NodeBuilder, NodeId, NodeKey, ReferenceError, Remote, SessionError};
use tokio::sync::mpsc;

#[tercet::interface]
trait Output {
    async fn get_size(&self) -> u64 {
        7
    }

    async fn get_class(&self, context: Context) -> String {
        context.traffic_class().to_owned()
    }

    async fn create_copy(&self, context: Context) -> OutputRef {
        OutputRef::new(context.node(), ())
    }

    async fn return_output(&self, output: OutputRef) -> OutputRef {
        output
    }
}

impl Output for () {}

#[tercet::interface]
trait Worker {
    async fn accept(&self, output: OutputRef);
    async fn accept_all(&self, outputs: Vec<OutputRef>);
}

impl Worker for mpsc::UnboundedSender<OutputRef> {
    async fn accept(&self, output: OutputRef) {
        _ = self.send(output);
    }

    async fn accept_all(&self, outputs: Vec<OutputRef>) {
        outputs.into_iter().for_each(|output| _ = self.send(output));
    }
}

fn create_builder() -> NodeBuilder {
    Node::builder().listen(([127, 0, 0, 1], 0).into())
}

fn trust_giver(builder: NodeBuilder, trusted: NodeId) -> NodeBuilder {
    builder.introduction_filter(move |Introduction { peer, giver, .. }| peer == trusted || giver == Some(trusted))
}

async fn connect_output(holder: &Node, host: &Node) -> Result<OutputRef> {
    Ok(holder.connect(&host.publish("output", &OutputRef::new(host, ()))?).await?)
}

/// Passes `output` in a message.
async fn give_output(giver: &Node, output: OutputRef, recipient: &Node) -> Result<OutputRef> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let worker: WorkerRef = giver.connect(&recipient.publish("worker", &WorkerRef::new(recipient, sender))?).await?;
    worker.accept(output).await?;
    Ok(receiver.recv().await.unwrap())
}

#[tokio::test]
async fn host_accepts_only_the_recipients_of_its_trusted_giver() -> Result<()> {
    let (scheduler, worker) = (Node::builder().start().await?, create_builder().start().await?);
    let (shard, stranger) =
        (trust_giver(create_builder(), scheduler.id()).start().await?, create_builder().start().await?);
    let output = connect_output(&scheduler, &shard).await?;
    let gift = give_output(&scheduler, output.clone(), &worker).await?;
    assert_eq!(gift.get_size().await?, 7);

    let is_refusal = |error| matches!(error, ReferenceError::Session(SessionError::PeerRefused(_)));
    assert!(is_refusal(give_output(&worker, gift, &stranger).await?.ready().await.unwrap_err()));
    assert!(is_refusal(connect_output(&stranger, &shard).await.unwrap_err().downcast()?));
    assert_eq!(give_output(&scheduler, output, &stranger).await?.get_size().await?, 7);
    Ok(())
}

#[tokio::test]
async fn recipient_dials_only_the_hosts_of_its_trusted_giver_even_after_that_giver_has_stopped() -> Result<()> {
    let (scheduler, shard) = (Node::builder().start().await?, create_builder().start().await?);
    let worker = trust_giver(create_builder(), scheduler.id()).start().await?;
    let error: ReferenceError = connect_output(&worker, &shard).await.unwrap_err().downcast()?;
    assert!(matches!(error, ReferenceError::Session(SessionError::PeerNotAllowed(_))), "{error}");

    let gift = give_output(&scheduler, connect_output(&scheduler, &shard).await?.lazy(), &worker).await?;
    scheduler.shutdown().await;
    assert_eq!(gift.get_size().await?, 7);
    Ok(())
}

#[tokio::test]
async fn expired_certificate_introduces_nobody() -> Result<()> {
    let (scheduler, worker) = (Node::builder().start().await?, Node::builder().start().await?);
    let (trusted, givers) = (scheduler.id(), Arc::new(Mutex::new(Vec::new())));
    let (recorded, certificate_ttl) = (givers.clone(), Duration::from_secs(1));
    let config = Config { certificate_ttl, ..Config::default() };
    let shard = create_builder().config(config).introduction_filter(move |introduction| {
        recorded.lock().unwrap().push(introduction.giver);
        introduction.peer == trusted || introduction.giver == Some(trusted)
    });
    let shard = shard.start().await?;
    let output = connect_output(&scheduler, &shard).await?;
    let certificate = output.issue_certificate(worker.id()).await?;
    tokio::time::sleep(certificate_ttl * 3 / 2).await;
    assert_eq!(worker.redeem::<OutputRef>(certificate).ready().await, Err(ReferenceError::CertificateExpired));
    assert_eq!((&givers.lock().unwrap()[..], shard.statistics().counters.handshakes_completed), (&[None, None][..], 1));
    Ok(())
}

/// Only the second process of the shard has a filter, and the giver has stopped by then.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn restoration_keeps_the_giver_on_both_sides() -> Result<()> {
    let (directory, key, scheduler) = (tempfile::tempdir()?, NodeKey::generate(), Node::builder().start().await?);
    let create_shard = |address| {
        let builder = Node::builder().listen(address).key(key.clone()).state_directory(directory.path());
        builder.object_loader(|node, _| async move { std::io::Result::Ok(Some(OutputRef::new(&node, ()))) })
    };
    let shard = create_shard(address::allocate_address()).start().await?;
    let uri = shard.publish("output", &shard.host_persistent(1.into(), OutputRef::new(&shard, ()))?)?;
    let worker = trust_giver(create_builder(), scheduler.id()).start().await?;
    let gift = give_output(&scheduler, scheduler.connect(&uri).await?, &worker).await?;
    assert_eq!(gift.get_size().await?, 7);

    scheduler.shutdown().await;
    shard.shutdown().await;
    let _successor = trust_giver(create_shard(uri.addresses()[0].to_string().parse()?), scheduler.id()).start().await?;
    assert_eq!(gift.get_size().await?, 7);
    Ok(())
}

#[tokio::test]
async fn eviction_ends_an_introduction_across_restarts() -> Result<()> {
    let (directory, key, scheduler) = (tempfile::tempdir()?, NodeKey::generate(), Node::builder().start().await?);
    let builder = trust_giver(Node::builder().key(key).state_directory(directory.path()), scheduler.id());
    let address = address::allocate_address();
    let (shard, worker) = (builder.clone().listen(address).start().await?, create_builder().start().await?);
    let uri = shard.publish("output", &shard.host_persistent(1.into(), OutputRef::new(&shard, ()))?)?;
    let gift = give_output(&scheduler, scheduler.connect(&uri).await?, &worker).await?;
    assert_eq!(gift.get_size().await?, 7);
    shard.shutdown().await;

    // This process does not listen, so the worker keeps its credential.
    let evictor = builder.clone().start().await?;
    evictor.evict_durably(worker.id()).await?;
    evictor.shutdown().await;
    let successor = builder.listen(address).start().await?;
    successor.publish("output", &OutputRef::new(&successor, ()))?;
    gift.get_size().await.unwrap_err();
    let result = worker.connect::<OutputRef>(&uri).await;
    assert!(matches!(result, Err(ReferenceError::Session(SessionError::PeerRefused(_)))), "{result:?}");
    assert_eq!(successor.statistics().counters.tokens_refused, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn blocked_filter_does_not_stop_the_calls_of_other_peers() -> Result<()> {
    let (resident, stranger) = (Node::builder().start().await?, Node::builder().start().await?);
    let (entry_sender, mut entry_receiver) = mpsc::unbounded_channel();
    let (_release_sender, release_receiver) = std::sync::mpsc::channel::<()>();
    let (resident_id, release_receiver) = (resident.id(), Mutex::new(release_receiver));
    let shard = create_builder().config(Config { max_partitions: 1, ..Config::default() }).peer_filter(move |peer| {
        peer == resident_id || (entry_sender.send(()).is_ok() && release_receiver.lock().unwrap().recv().is_ok())
    });
    let shard = shard.start().await?;
    let output = connect_output(&resident, &shard).await?;
    let _blocked = stranger.redeem::<OutputRef>(output.issue_certificate(stranger.id()).await?).get_size();
    entry_receiver.recv().await;
    assert_eq!(output.get_size().await?, 7);
    Ok(())
}

/// Each gift opens a new session, in any partition.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_kind_of_gift_introduces_its_recipient_and_its_host() -> Result<()> {
    let scheduler = create_builder().start().await?;
    let shard = trust_giver(create_builder(), scheduler.id()).start().await?;
    let output = connect_output(&scheduler, &shard).await?;
    for index in 0..15 {
        let worker = trust_giver(create_builder(), scheduler.id()).start().await?;
        let gift = match index % 5 {
            0 => output.create_copy().pipeline(),
            1 => output.create_copy().pipeline().lazy(),
            2 => output.create_copy().await?.revocable().0,
            3 => scheduler.redeem(output.issue_certificate(scheduler.id()).await?),
            _ => scheduler.connect::<OutputRef>(&shard.publish("again", &OutputRef::new(&shard, ()))?).await?.lazy(),
        };
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let uri = worker.publish("worker", &WorkerRef::new(&worker, sender))?;
        scheduler.connect::<WorkerRef>(&uri).await?.accept_all(vec![gift, output.clone(), output.lazy()]).await?;
        for _ in 0..3 {
            assert_eq!(receiver.recv().await.unwrap().get_size().await, Ok(7), "index={index}");
        }
    }
    assert_eq!(shard.statistics().counters.peers_refused, 0);
    Ok(())
}

/// The worker's own services get its references as gifts, which no trusted giver has made.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn admitted_worker_passes_its_gift_to_itself() -> Result<()> {
    let scheduler = create_builder().start().await?;
    let shard = trust_giver(create_builder(), scheduler.id()).start().await?;
    let output = connect_output(&scheduler, &shard).await?;
    for index in 0..16 {
        let worker = trust_giver(create_builder(), scheduler.id()).start().await?;
        let (gift, (sender, mut receiver)) =
            (give_output(&scheduler, output.clone(), &worker).await?, mpsc::unbounded_channel());
        WorkerRef::new(&worker, sender).accept(gift.clone()).await?;
        assert_eq!(receiver.recv().await.unwrap().get_size().await, Ok(7), "index={index}");
        assert_eq!(gift.return_output(gift.clone()).await?.get_size().await, Ok(7), "index={index}");
    }
    Ok(())
}

/// The refusal of the first handshake must not fail a gift that arrives during it.
#[tokio::test]
async fn trusted_gift_succeeds_beside_an_untrusted_one() -> Result<()> {
    let (scheduler, stranger) = (Node::builder().start().await?, create_builder().start().await?);
    let shard = trust_giver(create_builder(), scheduler.id()).start().await?;
    let output = connect_output(&scheduler, &shard).await?;
    let untrusted_output = give_output(&scheduler, output.clone(), &stranger).await?;
    for is_lazy in [false, true] {
        let worker = create_builder().start().await?;
        let (untrusted, trusted) = match is_lazy {
            true => (
                give_output(&stranger, untrusted_output.lazy(), &worker).await?,
                give_output(&scheduler, output.lazy(), &worker).await?,
            ),
            false => {
                let certificates = (
                    untrusted_output.issue_certificate(worker.id()).await?,
                    output.issue_certificate(worker.id()).await?,
                );
                (worker.redeem(certificates.0), worker.redeem(certificates.1))
            }
        };
        let (_refused, accepted) = (untrusted.get_size(), trusted.get_size());
        assert_eq!(accepted.await, Ok(7), "is_lazy={is_lazy}");
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn successors_admit_the_holders_and_the_unredeemed_gifts_of_a_trusted_giver() -> Result<()> {
    let (directory, key, scheduler) = (tempfile::tempdir()?, NodeKey::generate(), Node::builder().start().await?);
    let start_shard = async |address| {
        let builder = Node::builder().listen(address).key(key.clone()).state_directory(directory.path());
        let builder = builder.config(Config::from_toml("traffic_classes = { interactive = 8 }")?);
        let builder =
            builder.object_loader(|node, _| async move { std::io::Result::Ok(Some(OutputRef::new(&node, ()))) });
        anyhow::Ok(trust_giver(builder, scheduler.id()).start().await?)
    };
    let start_worker = || trust_giver(create_builder(), scheduler.id()).start();
    let mut shard = start_shard(address::allocate_address()).await?;
    let output = shard.host_persistent(1.into(), OutputRef::new(&shard, ()))?;
    let uri = shard.publish("output", &output.allow_classes(["interactive"]))?;
    let (output, worker) =
        (scheduler.connect::<OutputRef>(&uri).await?.select_class("interactive"), start_worker().await?);
    let gift = give_output(&scheduler, output.clone(), &worker).await?;
    assert_eq!(gift.get_class().await?, "interactive");
    for _ in 0..3 {
        let (late_worker, stranger) = (start_worker().await?, create_builder().start().await?);
        let late_gift = give_output(&scheduler, output.lazy(), &late_worker).await?;
        let untrusted_gift = gift.issue_certificate(stranger.id()).await?;
        let successor = start_shard(uri.addresses()[0].to_string().parse()?);
        shard = tokio::join!(successor, async move { shard.shutdown_for_successor(Duration::ZERO).await }).0?;
        assert_eq!(gift.get_class().await?, "interactive");
        assert_eq!(late_gift.get_class().await?, "interactive");
        assert_eq!(output.get_class().await?, "default");
        let result = stranger.redeem::<OutputRef>(untrusted_gift).ready().await;
        assert!(matches!(result, Err(ReferenceError::Session(SessionError::PeerRefused(_)))), "{result:?}");
    }
    Ok(())
}
