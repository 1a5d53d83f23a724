//! A handoff is ordered, bounded in time, and direct.

use std::time::{Duration, Instant};

use tercet::CallError::{NotExecuted, OutcomeUnknown};
use tercet::{ByteStream, Config, ReferenceError, Remote, SessionError};
use tokio::time::sleep;

use crate::network::Conditions;
use crate::peer::{Peer, wait_for, wait_until};
use crate::store::{MIB, StoreRef, transfer_streams};

#[tokio::test]
async fn delayed_calls_of_the_giver_run_first_along_a_chain_of_unconfirmed_gifts() {
    let config = Config { max_wormhole_bytes: 0, ..Config::default() };
    let [host, giver, recipient, next_recipient] = Peer::start_configured_group(config).await;
    let store = giver.connect_to(&host).await.create_child(0).await.unwrap();
    giver.set_conditions_to(&host, Conditions::HELD);
    store.append(1).detach().unwrap();

    // Each giver releases its reference with the gift.
    giver.connect_to(&recipient).await.save_reference(store).await.unwrap();
    let gift = recipient.take_reference().await;
    gift.append(2).detach().unwrap();
    recipient.connect_to(&next_recipient).await.save_reference(gift).await.unwrap();
    let call = next_recipient.take_reference().await.append(3);
    host.assert_final_entries(&[0]).await;

    giver.set_conditions_to(&host, Conditions::HEALTHY);
    call.await.unwrap();
    assert_eq!(host.get_entries(), [0, 1, 2, 3]);
    wait_until("the child is dropped", || host.node.statistics().object_count == 1).await;
}

#[tokio::test]
async fn gift_with_a_fence_of_zero_waits_for_its_givers_queue_to_open() {
    let [host, giver, recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    let _earlier_calls = (store.wait_for_barrier(), store.append(1));
    let gift = recipient.redeem_gift(&store).await;
    let mut calls = Vec::new();
    for next_recipient in [&host, &giver, &recipient] {
        calls.push(next_recipient.redeem_gift(&gift).await.append(2));
    }
    host.assert_final_entries(&[]).await;
    host.state.barrier.cancel();
    futures_util::future::try_join_all(calls).await.unwrap();
    assert_eq!(host.get_entries(), [1, 2, 2, 2]);
}

#[tokio::test]
async fn fence_excludes_the_call_that_carries_the_gift() {
    let [host, giver] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    store.append(1).detach().unwrap();
    assert_eq!(wait_for("the call returns", store.append_through(store.clone(), 2)).await, Ok(true));
    assert_eq!(host.get_entries(), [1, 2]);
}

#[tokio::test]
async fn gift_is_redeemed_before_its_handler_starts() {
    let [host, giver, recipient] = Peer::start_group().await;
    let inbox = giver.connect_to(&recipient).await;
    let _calls = (inbox.wait_for_barrier(), inbox.save_reference(giver.connect_to(&host).await));
    wait_until("the host accepts the certificate", || host.node.statistics().counters.certificates_accepted == 1).await;
    assert!(recipient.state.references.lock().is_empty());
}

#[tokio::test]
async fn giver_relays_nothing_and_can_be_killed() {
    let config = Config { lease_duration: Duration::from_secs(3), ..Config::default() };
    let [host, mut giver, recipient] = Peer::start_configured_group(config).await;
    let child = giver.connect_to(&host).await.create_child(1).await.unwrap();
    giver.connect_to(&recipient).await.save_reference(child.clone()).await.unwrap();
    let gift = recipient.take_reference().await;
    transfer_streams(&gift, 16 * MIB).await;
    assert_eq!(gift.object_id(), child.object_id());
    let links = [&host, &recipient].map(|peer| [giver.get_link_to(peer), peer.get_link_to(&giver)]);
    let giver_bytes: usize = links.iter().flatten().map(|link| link.get_byte_count()).sum();
    assert!(giver_bytes < 16_384, "the giver's sockets carried {giver_bytes} bytes, with handshakes and renewals");

    giver.kill_node().await;
    gift.append(2).await.unwrap();
    wait_until("the giver's lease ends", || host.node.statistics().session_count == 1).await;
    transfer_streams(&gift, MIB).await;
}

#[tokio::test]
async fn killed_givers_open_upload_does_not_block_the_recipient() {
    let config = Config { call_timeout: Duration::from_secs(6), ..Config::default() };
    let [host, mut giver, recipient] = Peer::start_configured_group(config).await;
    let store = giver.connect_to(&host).await;
    let (_writer, stream) = ByteStream::pipe();
    let _upload = store.upload(stream);
    let gift = recipient.redeem_gift(&store).await;
    gift.ready().await.unwrap();
    giver.set_conditions_with(&host, Conditions::CUT);
    giver.kill_node().await;

    gift.append(1).await.unwrap();
    assert_matches!(host.state.upload_results.lock().pop(), Some(Err(_)));
}

#[tokio::test]
async fn handoff_to_an_unreachable_host_fails_permanently() {
    let config = Config { handoff_timeout: Duration::from_secs(2), ..Config::default() };
    let [host, giver, recipient] = Peer::start_configured_group(config).await;
    let (store, existing_store) = (giver.connect_to(&host).await, recipient.connect_to(&host).await);
    let child = store.create_child(1).await.unwrap();
    recipient.set_conditions_to(&host, Conditions::HELD);
    let gift = recipient.redeem_gift(&child).await;
    drop(child);
    assert_matches!(wait_for("the handoff fails", gift.append(2)).await, Err(OutcomeUnknown(_)));
    assert_matches!(gift.ready().await, Err(ReferenceError::HandoffTimeout { .. }));

    // The delayed redemption arrives, and then the recipient's release.
    recipient.set_conditions_to(&host, Conditions::HEALTHY);
    existing_store.append(3).await.unwrap();
    assert_matches!(gift.append(4).await, Err(NotExecuted(_)));
    wait_until("the child is dropped", || host.node.statistics().object_count == 1).await;
    assert_eq!(host.get_entries(), [1, 3]);
}

#[tokio::test]
async fn no_call_starts_after_a_handoff_to_a_paused_host_has_failed() {
    let config = Config { handoff_timeout: Duration::from_secs(2), ..Config::default() };
    let [host, giver, recipient] = Peer::start_configured_group(config).await;
    let store = giver.connect_to(&host).await;
    let (host_pause, recipient_pause) = (host.pause_node().await, recipient.pause_node().await);
    let gift = recipient.redeem_gift(&store).await;
    let _call_in_first_message = gift.append(1);
    drop(recipient_pause);
    gift.ready().await.unwrap_err();

    drop(host_pause);
    wait_until("the host reads the certificate", || host.node.statistics().counters.certificates_accepted == 1).await;
    host.assert_final_entries(&[]).await;
}

#[tokio::test]
async fn old_certificate_works_once_its_recipient_has_accepted() {
    let config = Config { handoff_timeout: Duration::from_secs(2), ..Config::default() };
    let [host, giver, recipient] = Peer::start_configured_group(config.clone()).await;
    let certificate = giver.connect_to(&host).await.issue_certificate(recipient.node.id()).await.unwrap();
    sleep(config.handoff_timeout).await;
    assert_eq!(recipient.node.redeem::<StoreRef>(certificate).append(1).await, Ok(()));
}

#[tokio::test]
async fn placeholder_fails_if_its_giver_is_killed() {
    let config = Config { handoff_timeout: Duration::from_secs(2), ..Config::default() };
    let [host, giver, mut recipient, next_recipient] = Peer::start_configured_group(config).await;
    let inbox = recipient.connect_to(&next_recipient).await;
    recipient.set_conditions_with(&host, Conditions::CUT);
    inbox.save_reference(recipient.redeem_gift(&giver.connect_to(&host).await).await).await.unwrap();
    recipient.kill_node().await;

    let placeholder = next_recipient.take_reference().await;
    assert_matches!(wait_for("the handoff fails", placeholder.append(1)).await, Err(NotExecuted(_)));
    assert_matches!(
        placeholder.ready().await,
        Err(ReferenceError::HandoffTimeout { .. } | ReferenceError::Session(SessionError::HandshakeTimeout { .. }))
    );
}

/// Only one direction is open at a time, so that a fourth one-way trip would hang.
#[tokio::test]
async fn first_result_needs_three_one_way_trips() {
    let [host, giver, recipient] = Peer::start_group().await;
    let (store, inbox) = (giver.connect_to(&host).await, giver.connect_to(&recipient).await);
    giver.set_conditions_with(&host, Conditions::HELD);
    recipient.set_conditions_to(&giver, Conditions::HELD);
    host.set_conditions_to(&recipient, Conditions::HELD);
    let _assignment = inbox.append_through(store, 1);
    host.wait_for_entries(&[1]).await;

    recipient.set_conditions_to(&host, Conditions::HELD);
    host.set_conditions_to(&recipient, Conditions::HEALTHY);
    wait_until("the result arrives", || recipient.node.statistics().counters.calls_completed == 1).await;
}

#[tokio::test]
#[ignore = "measures time; run it with --release --nocapture on an idle machine"]
async fn first_result_arrives_within_two_round_trips_of_20_ms() {
    let [host, giver, recipient] = Peer::start_group().await;
    let (store, inbox) = (giver.connect_to(&host).await, giver.connect_to(&recipient).await);
    let delayed = Conditions { delay: Duration::from_millis(10), ..Conditions::HEALTHY };
    giver.set_conditions_with(&host, delayed);
    recipient.set_conditions_with(&host, delayed);
    giver.set_conditions_to(&recipient, delayed);
    sleep(Duration::from_millis(100)).await;

    let start = Instant::now();
    assert_eq!(inbox.append_through(store, 1).await, Ok(true));
    let elapsed = start.elapsed();
    println!("first result after {elapsed:?}");
    assert!((3 * delayed.delay..4 * delayed.delay).contains(&elapsed));
}
