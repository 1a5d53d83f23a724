//! A peer filter that accepts the peers of a trusted giver.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tercet::{Config, Introduction, Node, NodeBuilder, NodeId, NodeKey, ReferenceError, Remote, SessionError};
use tokio::sync::mpsc;

#[tercet::interface]
trait Output {
    async fn get_size(&self) -> u64 {
        7
    }
}

impl Output for () {}

#[tercet::interface]
trait Worker {
    async fn accept(&self, output: OutputRef);
}

impl Worker for mpsc::UnboundedSender<OutputRef> {
    async fn accept(&self, output: OutputRef) {
        _ = self.send(output);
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
    let shard = create_shard(([127, 78, 0, 1], 0).into()).start().await?;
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
