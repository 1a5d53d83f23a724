//! The administration object and the health check.

use anyhow::Result;
use tercet::{AdministrationRef, Config, Health, ReferenceError, ReferenceState, Remote, SessionError};

use crate::support::*;

#[tokio::test]
async fn operator_lists_and_evicts_peers() -> Result<()> {
    let (client, host) = start_pair().await;
    let child = host.service.create_child().await?;
    let uri = host.node.publish_administration("administration")?;
    let administration: AdministrationRef = start_node().await.connect(&uri).await?;
    assert_eq!(administration.health().await?, Health::Serving);
    assert_eq!(administration.statistics().await?.object_count, 3);
    let peers = administration.peers().await?;
    assert_eq!(peers.iter().find(|peer| peer.node_id == client.id()).unwrap().hosted_reference_count, 2);

    assert_eq!(administration.evict(client.id()).await?, 1);
    assert_eq!(child.closed().await, ReferenceError::Session(SessionError::Evicted));
    wait_until(|| host.node.statistics().object_count == 2).await;
    Ok(())
}

#[tokio::test]
async fn health_names_the_exhausted_limit() -> Result<()> {
    let host = start_node_with(Config { max_sessions: 2, max_sessions_per_peer: 2, ..Config::default() }).await;
    let uri = publish_server(&host);
    let _first: ServiceRef = start_node().await.connect(&uri).await?;
    assert_eq!(host.check_health(), Health::Serving);
    let _second: ServiceRef = start_node().await.connect(&uri).await?;
    assert_eq!(host.check_health().to_string(), "overloaded: 2 of max_sessions = 2");
    Ok(())
}

#[tokio::test]
async fn eviction_voids_certificates_of_released_references() -> Result<()> {
    let (giver, host) = start_pair().await;
    let recipient = start_node().await;
    let certificate = host.service.create_child().await?.issue_certificate(recipient.id()).await?;
    // The release of the child arrives before this call returns.
    host.service.append(1).await?;
    host.node.evict(giver.id());
    let gift: ServiceRef = recipient.redeem(certificate);
    assert_eq!(gift.ready().await, Err(ReferenceError::InvalidCertificate));
    Ok(())
}

#[tokio::test]
async fn new_operator_is_served_during_a_shutdown() -> Result<()> {
    let (_client, host) = start_pair().await;
    let (uri, service_uri) = (host.node.publish_administration("administration")?, publish_server(&host.node));
    let call = host.service.append_then_wait(1);
    host.server.wait_for_log(&[1]).await;
    let inspect = async {
        host.service.wait_for_state(|state| *state == ReferenceState::Draining).await;
        let operator = start_node().await;
        let administration: AdministrationRef = operator.connect(&uri).await?;
        assert_eq!(administration.health().await?, Health::ShuttingDown);
        assert_eq!(administration.as_reference().describe().await?.name, "Administration");
        let refusal = operator.connect::<ServiceRef>(&service_uri).await.unwrap_err();
        assert_eq!(refusal, ReferenceError::Session(SessionError::Draining));
        host.server.permits.add_permits(1);
        Ok(call.await?)
    };
    tokio::join!(host.node.shutdown(), inspect).1
}

#[tercet::interface]
trait Disk {
    async fn report_failure(&self, context: tercet::Context, reason: String) {
        context.node().set_unavailable(Some(reason));
    }
}

impl Disk for () {}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn handler_in_any_partition_sets_the_health_of_its_node() -> Result<()> {
    let host = start_node().await;
    let uri = host.publish("disk", &DiskRef::new(&host, ()))?;
    for reason in (0..16).map(|index| format!("disk {index} is full")) {
        start_node().await.connect::<DiskRef>(&uri).await?.report_failure(reason.clone()).await?;
        assert_eq!(host.check_health(), Health::Unavailable { reason });
    }
    Ok(())
}

#[tokio::test]
async fn health_is_overloaded_before_the_holders_of_one_uri_are_refused() -> Result<()> {
    let host = start_node_with(Config { max_references: 400, ..Config::default() }).await;
    let (uri, mut children) = (publish_server(&host), Vec::new());
    let service: ServiceRef = start_node().await.connect(&uri).await?;
    while host.check_health() == Health::Serving {
        children.push(service.create_child().await?);
        children[children.len() - 1].ready().await?;
    }
    assert!(children.len() > 300, "{}", children.len());
    assert_contains(host.check_health(), "max_references = 400");
    Ok(())
}
