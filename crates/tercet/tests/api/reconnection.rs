//! The state of a reference, and the handle that reconnects.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tercet::{Config, NodeKey, Reconnecting, ReferenceError, ReferenceState, Remote, SessionError, Uri};

use crate::support::*;

test_matrix!(
    state_tells_a_failed_handoff_from_a_later_break,
    handle_follows_a_host_to_a_new_address,
    handle_reports_the_latest_failure_and_keeps_trying,
    dropping_the_handle_releases_the_reference,
    drain_waits_for_a_reference_that_the_handle_has_returned,
);

async fn state_tells_a_failed_handoff_from_a_later_break() -> Result<()> {
    let (_giver, host) = start_pair().await;
    let recipient = start_node().await;
    let (revocable, revoker) = host.service.revocable();
    let used: ServiceRef = recipient.redeem(revocable.issue_certificate(recipient.id()).await?);
    let certificate = revocable.issue_certificate(recipient.id()).await?;
    // The condition takes the node's lock.
    assert_eq!(
        used.wait_for_state(|state| (state, used.state()) == (&ReferenceState::Healthy, state.clone())).await,
        ReferenceState::Healthy
    );
    revoker.revoke().await?;

    let unused: ServiceRef = recipient.redeem(certificate);
    assert_eq!(used.wait_for_state(|_| false).await, ReferenceState::Broken(ReferenceError::Revoked));
    assert_eq!(unused.wait_for_state(|_| false).await, ReferenceState::Failed(ReferenceError::Revoked));
    Ok(())
}

async fn handle_follows_a_host_to_a_new_address() -> Result<()> {
    let (client, builder) = (start_node().await, create_builder().key(NodeKey::generate()));
    let old_host = builder.clone().start().await?;
    let uri = Arc::new(Mutex::new(publish_server(&old_host)));
    let mut service = follow_uri(&client, uri.clone());
    let old = service.next_reference().await.unwrap();
    old.append(1).await?;

    old_host.shutdown().await;
    old.closed().await;
    assert!(service.current().is_none());
    let new_host = builder.start().await?;
    *uri.lock().unwrap() = publish_server(&new_host);
    service.ready().await?.append(2).await?;
    assert_eq!(service.next_reference().await.unwrap().read_log().await?, [2]);

    client.shutdown().await;
    assert!(service.next_reference().await.is_none());
    assert_eq!(service.ready().await.unwrap_err(), ReferenceError::Session(SessionError::LocalShutdown));
    Ok(())
}

#[tokio::test]
async fn silent_address_does_not_delay_the_next_attempt() -> Result<()> {
    let client = start_node_with(Config { handoff_timeout: Duration::from_secs(25), ..create_config() }).await;
    let (host, silent_socket) = (start_node().await, tokio::net::UdpSocket::bind("127.0.0.1:0").await?);
    let silent_address = silent_socket.local_addr()?.into();
    let uri = Arc::new(Mutex::new(publish_server(&host).with_addresses([silent_address])));
    let service = follow_uri(&client, uri.clone());
    silent_socket.readable().await?;
    *uri.lock().unwrap() = publish_server(&host);
    tokio::time::timeout(Duration::from_secs(20), service.ready()).await??;
    Ok(())
}

#[tokio::test]
async fn silent_address_gets_one_handshake_at_a_time() -> Result<()> {
    let client = start_node_with(Config { handoff_timeout: Duration::from_secs(25), ..create_config() }).await;
    let silent_socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await?;
    let uri = Uri::new(&NodeKey::generate(), "object", [silent_socket.local_addr()?.into()]);
    let _service = Reconnecting::<ServiceRef>::new(&client, uri);
    // The fifth copy of a first message follows after 1.5 s.
    let mut datagrams = [[0; 64]; 5];
    for datagram in &mut datagrams {
        silent_socket.recv(datagram).await?;
    }
    assert_eq!(datagrams, [datagrams[0]; 5]);
    Ok(())
}

async fn handle_reports_the_latest_failure_and_keeps_trying() -> Result<()> {
    let client = start_node_with(Config { handoff_timeout: Duration::from_secs(2), ..create_config() }).await;
    let host = start_node().await;
    let uri = publish_server(&host);
    host.unpublish("object");
    let mut service = Reconnecting::<ServiceRef>::new(&client, uri);
    assert_eq!(service.ready().await.unwrap_err(), ReferenceError::NotPublished);
    publish_server(&host);
    assert_eq!(service.next_reference().await.unwrap().append(1).await?, 1);
    Ok(())
}

async fn dropping_the_handle_releases_the_reference() -> Result<()> {
    let (client, host) = (start_node().await, start_node().await);
    Reconnecting::<ServiceRef>::new(&client, publish_server(&host)).ready().await?;
    wait_until(|| client.statistics().held_reference_count == 0).await;
    Ok(())
}

async fn drain_waits_for_a_reference_that_the_handle_has_returned() -> Result<()> {
    let config = Config {
        handoff_timeout: Duration::from_secs(600),
        certificate_ttl: Duration::from_secs(600),
        ..create_config()
    };
    let (client, host) = (start_node_with(config.clone()).await, start_node_with(config).await);
    let mut handle = Reconnecting::<ServiceRef>::new(&client, publish_server(&host));
    let (observed, returned) = (handle.next_reference().await.unwrap(), handle.ready().await?);
    let mut drained = std::pin::pin!(host.drain());
    observed.wait_for_state(|state| *state == ReferenceState::Draining).await;
    assert!(tokio::time::timeout(Duration::from_millis(500), &mut drained).await.is_err());
    assert_eq!(returned.append(1).await?, 1);
    drop(returned);
    drained.await;
    Ok(())
}

fn follow_uri(client: &tercet::Node, uri: Arc<Mutex<Uri>>) -> Reconnecting<ServiceRef> {
    Reconnecting::from_fn(client, move || uri.lock().unwrap().clone())
}

/// Blocks the only thread of its node, as a pause of the process would.
#[tercet::interface]
trait Pausable {
    async fn pause(&self);

    /// Makes the interface compatible with `Service`.
    async fn read_log(&self) {}
}

impl Pausable for std::sync::Barrier {
    async fn pause(&self) {
        self.wait();
        self.wait();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn paused_host_is_suspect_and_revocation_ends_in_time() -> Result<()> {
    let client = start_node_with(Config { handoff_timeout: Duration::from_secs(2), ..create_config() }).await;
    let (host, barrier) = (create_builder().start_on_thread().await?, Arc::new(std::sync::Barrier::new(2)));
    let uri = host.publish("pausable", &PausableRef::new(&host, barrier.clone()))?;
    let handle = Reconnecting::<PausableRef>::new(&client, uri);
    let (reference, revoker) = handle.ready().await?.revocable();
    reference.issue_certificate(host.id()).await?;

    let call = reference.pause();
    barrier.wait();
    let (revocation, state) =
        tokio::join!(revoker.revoke(), reference.wait_for_state(|state| *state != ReferenceState::Healthy));
    assert_contains(revocation.unwrap_err(), "handoff_timeout");
    assert_eq!((state, handle.current().is_some()), (ReferenceState::Suspect, false));
    assert_eq!(client.statistics().session_count, 1, "the handle started a handshake beside the suspect session");

    barrier.wait();
    call.await?;
    revoker.revoke().await?;
    assert_eq!(reference.wait_for_state(|state| *state == ReferenceState::Healthy).await, ReferenceState::Healthy);
    handle.ready().await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn handle_leaves_a_suspect_host_for_a_uri_that_it_has_tried_before() -> Result<()> {
    let client = start_node_with(Config { lease_duration: Duration::from_secs(600), ..create_config() }).await;
    let standby = create_builder().start().await?;
    let primary = create_builder().start_on_thread().await?;
    let barrier = Arc::new(std::sync::Barrier::new(2));
    let uri = Arc::new(Mutex::new(primary.publish("object", &PausableRef::new(&primary, barrier.clone()))?));
    let mut handle = follow_uri(&client, uri.clone());
    let reference: PausableRef = handle.next_reference().await.unwrap().as_reference().cast();
    *uri.lock().unwrap() = publish_server(&standby);
    standby.unpublish("object");

    let call = reference.pause();
    barrier.wait();
    // That counts a first message whose URI is not published.
    wait_until(|| standby.statistics().counters.packets_dropped > 0).await;
    barrier.wait();
    call.await?;
    handle.ready().await?;
    tokio::time::sleep(Duration::from_millis(100)).await;

    reference.pause().detach()?;
    barrier.wait();
    publish_server(&standby);
    let replacement = tokio::time::timeout(Duration::from_secs(30), handle.next_reference()).await;
    barrier.wait();
    assert_eq!(replacement?.unwrap().append(1).await?, 1);
    Ok(())
}

#[tokio::test]
async fn handle_survives_a_panic_of_its_service_discovery() -> Result<()> {
    let (client, host) = (start_node().await, start_node().await);
    let (uri, call_count) = (publish_server(&host), std::sync::atomic::AtomicUsize::new(0));
    let handle = Reconnecting::<ServiceRef>::from_fn(&client, move || {
        assert_ne!(call_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed), 1, "requested panic");
        uri.clone()
    });
    handle.ready().await?;
    Ok(())
}
