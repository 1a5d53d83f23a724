//! A call that has not started by its deadline is dropped, and nothing overtakes it unnoticed.

use std::time::Duration;

use futures_util::future::join_all;
use tercet::CallError::{NotExecuted, OutcomeUnknown};
use tercet::{Config, ReferenceError, RejectReason, Remote};

use crate::network::Conditions;
use crate::peer::{Peer, wait_for, wait_until};
use crate::store::{StoreRef, create_padding};

const SHORT_TIMEOUT: Duration = Duration::from_millis(300);

async fn wait_for_expired_calls(host: &Peer, count: u64) {
    wait_until("the host drops the calls", || host.node.statistics().counters.calls_expired == count).await;
}

#[tokio::test]
async fn later_calls_and_gifts_pass_calls_that_expired_before_they_were_delivered() {
    let [host, giver, recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    giver.set_conditions_with(&host, Conditions::CUT);
    let start_call = |entry| store.append_padded(entry, create_padding(5_000_000)).timeout(SHORT_TIMEOUT);
    assert_matches!(start_call(1).await, Err(OutcomeUnknown(_)));
    // This one exceeds the reference's credit, so it is not even transmitted.
    assert_matches!(start_call(2).await, Err(NotExecuted(RejectReason::Expired { .. })));

    let call = recipient.redeem_gift(&store).await.append(3);
    giver.set_conditions_with(&host, Conditions::HEALTHY);
    call.await.unwrap();
    assert_eq!(store.read_bytes(4).await.unwrap().len(), 4);
    assert_eq!(host.get_entries(), [3, 4]);
}

#[tokio::test]
async fn gift_fails_only_if_it_was_made_while_the_dropped_call_had_no_outcome() {
    let [host, giver, recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    let pause = giver.pause_node().await;
    let (_blocking_call, call) = (store.wait_for_barrier(), store.append(1).timeout(SHORT_TIMEOUT));
    let early_certificate = store.issue_certificate(recipient.node.id()).await.unwrap();
    drop(pause);
    call.await.unwrap_err();
    wait_for_expired_calls(&host, 1).await;
    wait_until("the giver learns of the drop", || giver.node.statistics().outgoing_call_count == 1).await;

    let (early_gift, late_gift) =
        (recipient.node.redeem::<StoreRef>(early_certificate), recipient.redeem_gift(&store).await);
    assert_eq!(
        early_gift.append(2).await,
        Err(NotExecuted(RejectReason::BrokenReference(ReferenceError::CallDropped)))
    );
    host.state.barrier.cancel();
    late_gift.append(3).await.unwrap();
    assert_eq!(host.get_entries(), [3]);
}

#[tokio::test]
async fn unread_refusal_fails_gifts_and_is_returned_by_detach_or_breaks_the_reference() {
    let [host, giver, recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    let start_expired_call = || store.with_timeout(Duration::ZERO).append(0);
    let call = start_expired_call();
    store.append(1).await.unwrap();
    assert_eq!(recipient.redeem_gift(&store).await.ready().await, Err(ReferenceError::CallDropped));
    call.detach().unwrap_err();
    recipient.redeem_gift(&store).await.append(2).await.unwrap();

    let call = start_expired_call();
    store.append(3).await.unwrap();
    drop(call);
    assert_eq!(wait_for("the reference breaks", store.closed()).await, ReferenceError::CallDropped);
    assert_eq!(host.get_entries(), [1, 2, 3]);
}

#[tokio::test]
async fn call_that_is_detached_during_a_cut_is_not_skipped() {
    let [host, giver] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    let (_blocking_call, call) = (store.wait_for_barrier(), store.with_timeout(10 * SHORT_TIMEOUT).append(1));
    let later_call = store.append(2);
    wait_until("the calls arrive", || host.node.statistics().incoming_call_count == 3).await;
    giver.set_conditions_with(&host, Conditions::CUT);
    call.detach().unwrap();
    wait_for_expired_calls(&host, 1).await;
    host.state.barrier.cancel();
    giver.set_conditions_with(&host, Conditions::HEALTHY);
    assert_eq!(later_call.await, Err(NotExecuted(RejectReason::BrokenReference(ReferenceError::CallDropped))));
    host.assert_final_entries(&[]).await;
}

#[tokio::test]
async fn expired_call_runs_if_a_confirmed_gift_waits_for_it_or_it_is_detached() {
    let [host, giver, recipient] = Peer::start_group().await;
    let (store, timeout) = (giver.connect_to(&host).await, Duration::from_secs(2));
    let (_blocking_call, fenced_call) = (store.wait_for_barrier(), store.append(1).timeout(timeout));
    let gift = recipient.redeem_gift(&store).await;
    gift.ready().await.unwrap();
    let dropped_call = store.append(2).timeout(timeout);
    store.append(3).timeout(timeout).detach().unwrap();
    assert!(join_all([fenced_call, dropped_call]).await.iter().all(Result::is_err));
    wait_for_expired_calls(&host, 1).await;

    host.state.barrier.cancel();
    host.assert_final_entries(&[1, 3]).await;
}

#[tokio::test]
async fn hung_recipient_pins_no_calls_or_objects_beyond_their_timeouts() {
    let second = Duration::from_secs(1);
    let config = Config {
        max_buffered_bytes_per_peer: 256 << 10,
        call_timeout: second,
        lease_duration: 2 * second,
        // The certificate in a call that expires on arrival is left to expire too.
        certificate_ttl: 2 * second,
        ..Config::default()
    };
    for is_detached in [false, true] {
        let [host, giver, recipient] = Peer::start_configured_group(config.clone()).await;
        let (store, inbox) = (giver.connect_to(&host).await, giver.connect_to(&recipient).await);
        let children = join_all((0..150).map(|_| store.create_child(0).timeout(20 * second))).await;
        inbox.wait_for_barrier().detach().unwrap();
        // A third of them fit the reference's credit, and the rest wait at the giver.
        let mut calls: Vec<_> = children.into_iter().map(|child| inbox.save_reference(child.unwrap())).collect();
        if is_detached {
            calls.drain(..).for_each(|call| call.detach().unwrap());
            assert_eq!(wait_for("the reference breaks", inbox.closed()).await, ReferenceError::CallDropped);
        }
        assert!(join_all(calls).await.iter().all(Result::is_err));
        wait_until("the objects are dropped", || host.node.statistics().object_count == 1).await;
        wait_until("the giver frees the calls", || giver.node.statistics().outgoing_call_count <= 1).await;
        assert_eq!(inbox.ready().await.is_err(), is_detached);
    }
}
