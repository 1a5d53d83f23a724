//! Release of objects, publication, shutdown and restart.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use tercet::{AdministrationRef, Config, Health, Node, NodeKey, ReferenceError, ReferenceState, Remote, SessionError};

use crate::support::*;

const SHUTDOWN: ReferenceError = ReferenceError::Session(SessionError::Shutdown);
const LOCAL_SHUTDOWN: ReferenceError = ReferenceError::Session(SessionError::LocalShutdown);

test_matrix!(
    object_is_dropped_with_its_last_reference,
    unread_results_are_released,
    unpublish_refuses_only_new_connections,
    drain_is_visible_and_waits_for_gifts,
    shutdown_drains_calls_and_notifies_peers,
    shutdown_drains_streams,
    shutdown_timeout_cancels_running_handlers,
    dropped_node_delivers_detached_calls_and_closes,
    operations_on_stopped_node_fail,
    uri_survives_restart_and_references_do_not,
);

async fn object_is_dropped_with_its_last_reference() -> Result<()> {
    let (client, host) = start_pair().await;
    let server = Arc::new(Server::default());
    let gift = host.receive_gift(&ServiceRef::new(&client, server.clone())).await;
    gift.append(1).await?;
    gift.append(2).detach()?;
    drop(gift);
    wait_until(|| Arc::strong_count(&server) == 1).await;
    assert_eq!(server.read_log().await, [1, 2]);
    Ok(())
}

async fn unread_results_are_released() -> Result<()> {
    let (client, host) = start_pair().await;
    host.service.create_child().detach()?;
    host.service.download(10_000_000).detach()?;
    let ended = (host.service.create_child(), host.service.download(10_000_000));
    host.service.append(1).await?;
    drop(ended);
    wait_until(|| {
        let (client, host) = (client.statistics(), host.node.statistics());
        (host.object_count, host.stream_count, client.held_reference_count, client.stream_count) == (1, 0, 1, 0)
    })
    .await;
    Ok(())
}

async fn unpublish_refuses_only_new_connections() -> Result<()> {
    let (client, host) = (start_node().await, start_node().await);
    let uri = publish_server(&host);
    let service: ServiceRef = client.connect(&uri).await?;
    assert!(host.unpublish("object"));
    assert!(!host.unpublish("object"));
    assert_eq!(client.connect::<ServiceRef>(&uri).await.unwrap_err(), ReferenceError::NotPublished);
    assert_eq!(service.append(1).await?, 1);
    Ok(())
}

async fn drain_is_visible_and_waits_for_gifts() -> Result<()> {
    let (giver, host, recipient) = start_triple().await;
    let gift = recipient.receive_gift(&host.service).await;
    gift.ready().await?;
    let (uri, administration_uri) = (publish_server(&host.node), host.node.publish_administration("administration")?);
    let mut drained = std::pin::pin!(host.node.drain());
    wait_until(|| host.service.state() == ReferenceState::Draining).await;

    assert_eq!(giver.connect::<ServiceRef>(&uri).await.unwrap_err(), ReferenceError::Session(SessionError::Draining));
    let administration: AdministrationRef = start_node().await.connect(&administration_uri).await?;
    assert_ne!(administration.health().await?, Health::Serving);
    assert_eq!(gift.append(1).await?, 1);
    assert_eq!(drained.as_mut().now_or_never(), None);
    drop(gift);
    drained.await;
    assert!(host.node.shutdown_within(Duration::from_secs(60)).await.is_clean());
    Ok(())
}

#[tokio::test]
async fn certificate_for_a_draining_host_wakes_the_givers_idle_driver() -> Result<()> {
    let (giver, host, recipient) = start_triple().await;
    let _gift = recipient.receive_gift(&host.service).await;
    let mut drained = std::pin::pin!(host.node.drain());
    assert_eq!(drained.as_mut().now_or_never(), None);
    wait_until(|| host.service.state() == ReferenceState::Draining).await;
    tokio::time::sleep(Duration::from_millis(300)).await;

    let byte_count = giver.statistics().counters.bytes_sent;
    host.service.issue_certificate(recipient.node.id()).await?;
    for _ in 0..100 {
        tokio::task::yield_now().await;
    }
    assert!(giver.statistics().counters.bytes_sent > byte_count, "the host was not told of the certificate");
    Ok(())
}

async fn shutdown_drains_calls_and_notifies_peers() -> Result<()> {
    let (_client, host) = start_pair().await;
    let running = host.service.append_then_wait(1);
    host.server.wait_for_log(&[1]).await;
    tokio::join!(biased; host.node.shutdown(), async {
        assert_eq!(host.node.check_health(), Health::ShuttingDown);
        expect_not_executed(host.service.append(2).await);
        host.server.permits.add_permits(1);
    });
    running.await?;
    assert_eq!(host.service.closed().await, SHUTDOWN);
    assert_eq!(Arc::strong_count(&host.server), 1);
    Ok(())
}

async fn shutdown_drains_streams() -> Result<()> {
    let (_client, host) = start_pair().await;
    let download = host.service.download(5_000_000).await?;
    let ((), data) = tokio::join!(host.node.shutdown(), read_to_end(download));
    assert!(data? == generate_bytes(5_000_000));
    Ok(())
}

async fn shutdown_timeout_cancels_running_handlers() -> Result<()> {
    let host = start_node_with(Config { shutdown_timeout: Duration::from_millis(100), ..create_config() }).await;
    let server = Arc::new(Server::default());
    let service = connect(&start_node().await, &host, &ServiceRef::new(&host, server.clone())).await;
    let call = service.wait_for_cancellation();
    server.wait_for_log(&[0]).await;
    host.shutdown().await;
    assert_contains(expect_unknown(call.await), "shut down");
    server.wait_for_log(&[0, 1]).await;
    Ok(())
}

async fn dropped_node_delivers_detached_calls_and_closes() -> Result<()> {
    let (client, host) = start_pair().await;
    host.service.append(1).detach()?;
    drop((client, host.service));
    host.server.wait_for_log(&[1]).await;
    wait_until(|| host.node.peers().is_empty()).await;

    drop(host.node);
    wait_until(|| Arc::strong_count(&host.server) == 1).await;
    wait_until(|| tokio::runtime::Handle::current().metrics().num_alive_tasks() == 0).await;
    Ok(())
}

async fn operations_on_stopped_node_fail() -> Result<()> {
    let (client, host) = start_pair().await;
    let (revocable, revoker) = host.service.revocable();
    let certificate = revocable.issue_certificate(client.id()).await?;
    client.shutdown().await;
    client.shutdown().await;
    expect_not_executed(host.service.upload(generate_bytes(10).into()).await);
    expect_not_executed(host.service.create_child().pipeline().append(1).await);
    expect_not_executed(ServiceRef::new(&client, Server::default()).append(1).await);
    host.service.writable().await;
    assert_eq!(revoker.revoke().await, Err(LOCAL_SHUTDOWN));
    assert_eq!(client.redeem::<ServiceRef>(certificate).ready().await, Err(LOCAL_SHUTDOWN));
    assert_eq!(client.connect::<ServiceRef>(&publish_server(&host.node)).await.unwrap_err(), LOCAL_SHUTDOWN);
    Ok(())
}

async fn uri_survives_restart_and_references_do_not() -> Result<()> {
    let client = start_node().await;
    let builder = create_builder().key(NodeKey::from_bytes([7; 32])).listen(allocate_address());
    let host = builder.clone().start().await?;
    let text = format!(" {}\r\n", publish_server(&host).expose());
    let before: ServiceRef = client.connect(&text.parse()?).await?;
    before.append(1).await?;
    host.shutdown().await;

    let host = builder.start().await?;
    publish_server(&host);
    assert_eq!(before.closed().await, SHUTDOWN);
    let after: ServiceRef = client.connect(&text.parse()?).await?;
    assert_eq!(after.append(1).await?, 1);
    Ok(())
}

#[tokio::test]
async fn runtime_shutdown_ends_pending_calls() -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let client = runtime.spawn(Node::builder().start()).await??;
    let host = Host::start(&client).await;
    let call = host.service.append_then_wait(1);
    host.server.wait_for_log(&[1]).await;
    runtime.shutdown_background();
    expect_unknown(call.await);
    client.shutdown().await;
    assert_eq!(client.check_health(), Health::Stopped);
    Ok(())
}
