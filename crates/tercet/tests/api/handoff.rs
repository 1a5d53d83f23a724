//! References in arguments, results and certificates.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tercet::{Certificate, ReferenceError, Remote};

use crate::support::*;

test_matrix!(
    recipient_outlives_giver,
    gift_waits_for_earlier_calls_of_giver,
    giver_can_release_right_after_gift,
    unconfirmed_reference_can_be_passed_on,
    two_party_gifts_keep_identity,
    certificate_works_once_for_its_recipient,
    references_travel_anywhere_inside_serde_values,
);

async fn recipient_outlives_giver() -> Result<()> {
    let (giver, host, recipient) = start_triple().await;
    let gift = recipient.receive_gift(&host.service).await;
    gift.ready().await?;
    assert_eq!(gift.object_id(), host.service.object_id());
    assert_eq!(gift.object_id().unwrap().host(), host.node.id());
    giver.shutdown().await;
    assert_eq!(gift.inspect_context().await?.0, recipient.node.id());
    Ok(())
}

async fn gift_waits_for_earlier_calls_of_giver() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    host.service.append_after_permit(1).detach()?;
    let gift = recipient.receive_gift(&host.service).await;
    let call = gift.append(2);
    wait_until(|| host.node.statistics().incoming_call_count == 2).await;
    host.server.permits.add_permits(1);
    call.await?;
    assert_eq!(gift.read_log().await?, [1, 2]);
    Ok(())
}

async fn giver_can_release_right_after_gift() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    let child = host.service.create_child().await?;
    child.append(1).detach()?;
    assert_eq!(recipient.service.append_to(child, 2).await?, Ok(2));
    Ok(())
}

async fn unconfirmed_reference_can_be_passed_on() -> Result<()> {
    let (_giver, host, middle) = start_triple().await;
    let last = Host::start(&middle.node).await;
    host.service.append(1).detach()?;
    let unconfirmed: ServiceRef = middle.node.redeem(host.service.issue_certificate(middle.node.id()).await?);
    unconfirmed.append(2).detach()?;
    assert_eq!(last.service.append_to(unconfirmed, 3).await?, Ok(3));
    assert_eq!(host.service.read_log().await?, [1, 2, 3]);
    Ok(())
}

async fn two_party_gifts_keep_identity() -> Result<()> {
    let (giver, host, recipient) = start_triple().await;
    let local = ServiceRef::new(&giver, Server::default());
    let giver_is_host = recipient.receive_gift(&local).await;
    let recipient_is_host = host.receive_gift(&host.service).await;
    recipient.service.store_reference(host.service.clone()).detach()?;
    let returned_to_giver = recipient.service.take_reference().await?.unwrap();
    local.store_reference(host.service.clone()).detach()?;
    let passed_locally = local.take_reference().await?.unwrap();

    assert_eq!(giver_is_host.append(0).await?, 1);
    assert_eq!(giver_is_host.object_id(), local.object_id());
    for (index, gift) in [recipient_is_host, returned_to_giver, passed_locally].iter().enumerate() {
        assert_eq!(gift.append(0).await?, index + 1);
        assert_eq!(gift.object_id(), host.service.object_id());
    }
    Ok(())
}

async fn certificate_works_once_for_its_recipient() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    let json = serde_json::to_string(&host.service.issue_certificate(recipient.node.id()).await?)?;
    let certificate: Certificate = serde_json::from_str(&json)?;

    let misdirected: ServiceRef = start_node().await.redeem(certificate.clone());
    assert_eq!(misdirected.ready().await, Err(ReferenceError::WrongRecipient));
    let first: ServiceRef = recipient.node.redeem(certificate.clone());
    assert_eq!(first.append(1).await?, 1);
    let second: ServiceRef = recipient.node.redeem(certificate);
    assert_eq!(second.closed().await, ReferenceError::AlreadyRedeemed);
    expect_not_executed(second.append(2).detach());
    Ok(())
}

#[derive(Serialize, Deserialize)]
struct Plan {
    #[serde(flatten)]
    steps: BTreeMap<String, Vec<Step>>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Step {
    Skip(u64),
    Append { target: Option<Box<ServiceRef>> },
}

#[tercet::interface]
trait Planner {
    async fn list_targets(&self, plan: Plan) -> Vec<ServiceRef> {
        let select_target = |step| if let Step::Append { target } = step { target.map(|target| *target) } else { None };
        plan.steps.into_values().flatten().filter_map(select_target).collect()
    }
}

impl Planner for () {}

async fn references_travel_anywhere_inside_serde_values() -> Result<()> {
    let (giver, first, second) = start_triple().await;
    let planner_node = start_node().await;
    let planner = connect(&giver, &planner_node, &PlannerRef::new(&planner_node, ())).await;
    let expected = [&second.service, &first.service, &second.service];
    let mut steps = vec![Step::Skip(0), Step::Append { target: None }];
    steps.extend(expected.map(|service| Step::Append { target: Some(Box::new(service.clone())) }));

    let targets = planner.list_targets(Plan { steps: [("build".into(), steps)].into() }).await?;
    assert_eq!(targets.len(), expected.len());
    for (target, expected) in targets.iter().zip(expected) {
        target.append(1).await?;
        assert_eq!(target.object_id(), expected.object_id());
    }
    Ok(())
}

#[tokio::test]
async fn lazy_gift_is_redeemed_on_first_use() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    host.service.append(1).detach()?;
    let lazy = host.service.lazy();
    drop(recipient.receive_gift(&lazy).await);
    let (called, awaited) = (recipient.receive_gift(&lazy).await, recipient.receive_gift(&lazy).await);
    host.service.append(2).await?;
    assert_eq!((called.state(), host.node.statistics().session_count), (tercet::ReferenceState::Pending, 1));

    assert_eq!(called.read_log().await?, [1, 2]);
    awaited.ready().await?;
    assert_eq!(host.node.statistics().counters.certificates_accepted, 2);
    Ok(())
}

#[tokio::test]
async fn unused_lazy_gift_is_redeemed_before_it_expires() -> Result<()> {
    let certificate_ttl = std::time::Duration::from_secs(4);
    let giver = start_node_with(tercet::Config { certificate_ttl, ..create_config() }).await;
    let (host, recipient) = (Host::start(&giver).await, Host::start(&giver).await);
    let gift = recipient.receive_gift(&host.service.lazy()).await;
    let state = gift.wait_for_state(|state| *state != tercet::ReferenceState::Pending).await;
    assert_eq!(state, tercet::ReferenceState::Healthy);
    Ok(())
}
