//! A certificate carries its giver's few unacknowledged bytes to the host.

use std::time::Duration;

use tercet::{Config, ReferenceError, Remote};

use crate::network::Conditions;
use crate::peer::{Peer, wait_for, wait_until};
use crate::store::{StoreRef, create_padding};

#[tokio::test]
async fn small_earlier_call_crosses_a_cut_link_and_runs_once() {
    let [host, giver, recipient, other_recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    giver.set_conditions_with(&host, Conditions::HELD);
    let earlier_call = store.append(1);
    for (peer, entry) in [(&recipient, 2), (&other_recipient, 3)] {
        assert_eq!(giver.connect_to(peer).await.append_through(store.clone(), entry).await, Ok(true));
    }
    assert_eq!(host.get_entries(), [1, 2, 3]);

    giver.set_conditions_with(&host, Conditions::HEALTHY);
    earlier_call.await.unwrap();
    store.append(4).await.unwrap();
    assert_eq!(host.get_entries(), [1, 2, 3, 4]);
}

#[tokio::test]
async fn earlier_call_survives_a_giver_that_is_killed_after_sending() {
    let [host, mut giver, recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    giver.set_conditions_with(&host, Conditions::CUT);
    store.append_padded(1, create_padding(800)).detach().unwrap();
    let certificate = store.issue_certificate(recipient.node.id()).await.unwrap();
    giver.kill_node().await;
    recipient.node.redeem::<StoreRef>(certificate).append(2).await.unwrap();
    assert_eq!(host.get_entries(), [1, 2]);
}

#[tokio::test]
async fn handoff_fails_if_the_earlier_bytes_exceed_the_limit() {
    let config = Config { handoff_timeout: Duration::from_secs(2), ..Config::default() };
    let [host, giver, recipient] = Peer::start_configured_group(config).await;
    let store = giver.connect_to(&host).await;
    giver.set_conditions_with(&host, Conditions::CUT);
    let earlier_call = store.append_padded(1, create_padding(2000));
    let gift = recipient.redeem_gift(&store).await;
    wait_for("the handoff fails", gift.append(2)).await.unwrap_err();
    assert_matches!(gift.ready().await, Err(ReferenceError::FenceNotReached | ReferenceError::HandoffTimeout { .. }));
    host.assert_final_entries(&[]).await;

    giver.set_conditions_with(&host, Conditions::HEALTHY);
    earlier_call.await.unwrap();
    host.assert_final_entries(&[1]).await;
}

#[tokio::test]
async fn wormhole_does_not_revive_an_ended_session() {
    let duration = Duration::from_secs(2);
    let config = Config { lease_duration: duration, handoff_timeout: duration, ..Config::default() };
    let [host, giver, recipient] = Peer::start_configured_group(config).await;
    let store = giver.connect_to(&host).await;
    store.append(1).await.unwrap();
    giver.set_conditions_with(&host, Conditions::CUT);
    let earlier_call = store.append(2);
    let certificate = store.issue_certificate(recipient.node.id()).await.unwrap();
    wait_until("the giver's lease ends", || host.node.statistics().session_count == 0).await;

    recipient.node.redeem::<StoreRef>(certificate).append(3).await.unwrap_err();
    assert_matches!(earlier_call.await, Err(tercet::CallError::OutcomeUnknown(_)));
    host.assert_final_entries(&[1]).await;
}
