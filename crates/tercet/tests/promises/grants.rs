//! The host enforces grants and revocations on everything that derives from a gift.

use std::time::Duration;

use tercet::CallError::NotExecuted;
use tercet::{Config, Grant, Limit, LimitError, ReferenceError, RejectReason, Remote};

use crate::network::Conditions;
use crate::peer::{Peer, wait_for, wait_until};
use crate::store::{StoreRef, generate_stream, verify_stream};

#[tokio::test]
async fn method_set_applies_to_onward_gifts_and_returned_references() {
    let [host, giver, recipient, next_recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    let gift = recipient.redeem_gift(&store.restrict(Grant::new().methods(["create_child"]))).await;
    let widened = gift.restrict(Grant::new().methods(["create_child", "append"]));
    let derived_references = [
        next_recipient.redeem_gift(&widened).await,
        giver.redeem_gift(&gift).await,
        gift.create_child(1).await.unwrap(),
        next_recipient.redeem_gift(&gift.create_child(2).pipeline()).await,
        gift.create_child(3).pipeline(),
        gift,
    ];
    for call in derived_references.map(|reference| reference.append(9)) {
        let error = call.await.unwrap_err();
        assert_matches!(&error, NotExecuted(RejectReason::NotGranted { .. }));
        assert!(["append", "create_child"].iter().all(|name| error.to_string().contains(name)), "{error}");
    }
    assert_eq!(host.get_entries(), [1, 2, 3]);
}

#[tokio::test]
async fn prohibition_of_onward_gifts_applies_to_derived_references() {
    let [host, giver, recipient, next_recipient] = Peer::start_group().await;
    let gift = recipient.redeem_gift(&giver.connect_to(&host).await.restrict(Grant::new().no_onward_gifts())).await;
    let inbox = recipient.connect_to(&next_recipient).await;
    for reference in [gift.create_child(1).await.unwrap(), recipient.redeem_gift(&gift).await, gift] {
        assert_ne!(inbox.append_through(reference, 2).await, Ok(true));
    }
    host.assert_final_entries(&[1]).await;
}

#[tokio::test]
async fn onward_gift_cannot_extend_a_lifetime() {
    let [host, giver, recipient, next_recipient] = Peer::start_group().await;
    let create_grant = |seconds| Grant::new().lifetime(Duration::from_secs(seconds));
    let gift = recipient.redeem_gift(&giver.connect_to(&host).await.restrict(create_grant(3))).await;
    let onward_gift = next_recipient.redeem_gift(&gift.restrict(create_grant(1000))).await;
    let child = onward_gift.create_child(1).await.unwrap();
    assert_eq!(wait_for("the gift expires", gift.closed()).await, ReferenceError::GiftExpired);
    for reference in [gift, onward_gift, child] {
        assert_matches!(reference.append(2).await, Err(NotExecuted(_)));
    }
    assert_eq!(host.get_entries(), [1]);
}

#[tokio::test]
async fn gift_lifetime_ends_everything_that_a_recipient_has_obtained_through_the_gift() {
    let config = Config { gift_lifetime: Duration::from_secs(5), ..Config::default() };
    let [host, giver, recipient] = Peer::start_configured_group(config).await;
    let store = giver.connect_to(&host).await;
    let gift = recipient.redeem_gift(&store).await;
    // The gift goes to its host and back, through a reference that never expires.
    let unlimited = recipient.connect_to(&host).await;
    unlimited.save_reference(gift.clone()).await.unwrap();
    let derived_references = [
        unlimited.take_reference().await.unwrap().unwrap(),
        recipient.redeem_gift(&gift.restrict(Grant::new().lifetime(Duration::from_hours(1)))).await,
        gift.create_child(1).await.unwrap().create_child(2).await.unwrap(),
        gift.create_child(3).pipeline(),
    ];
    let download = gift.download(1 << 50).await.unwrap();
    drop(gift);
    for reference in derived_references {
        assert_eq!(wait_for("the reference expires", reference.closed()).await, ReferenceError::GiftExpired);
    }
    wait_for("the download fails", verify_stream(download)).await.unwrap_err();
    store.append(4).await.unwrap();
    assert_eq!(host.get_entries(), [1, 2, 3, 4]);
}

#[tokio::test]
async fn revoking_a_published_reference_ends_its_lookups_and_their_gifts() {
    let [host, holder, recipient] = Peer::start_group().await;
    let (revocable, revoker) = host.connect_to(&host).await.revocable();
    let uri = host.node.publish("revocable", &revocable).unwrap();
    let store: StoreRef = holder.node.connect(&uri).await.unwrap();
    let references = [recipient.redeem_gift(&store).await, store.create_child(1).await.unwrap(), store];
    references[0].append(2).await.unwrap();

    revoker.revoke().await.unwrap();
    for reference in references {
        assert_matches!(reference.append(3).await, Err(NotExecuted(_)));
    }
    assert_eq!(recipient.node.connect::<StoreRef>(&uri).await.unwrap_err(), ReferenceError::Revoked);
    assert_eq!(host.get_entries(), [1, 2]);
}

#[tokio::test]
async fn revocation_stops_queued_calls_descendants_and_a_paused_holder() {
    let [host, giver, recipient, next_recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    let (revocable, revoker) = store.revocable();
    let gift = recipient.redeem_gift(&revocable).await;
    let onward_gift = next_recipient.redeem_gift(&gift).await;
    let child = onward_gift.create_child(1).await.unwrap();
    let (running_call, queued_call) = (gift.wait_for_barrier(), gift.append(2));
    drop(gift);
    let has_running_and_queued_call = || {
        let statistics = host.node.statistics();
        (statistics.incoming_call_count, statistics.counters.calls_handled) == (2, 2)
    };
    wait_until("both calls arrive", has_running_and_queued_call).await;

    // The paused holder never hears of the revocation, so only the host can stop its calls.
    host.set_conditions_to(&next_recipient, Conditions::HELD);
    let pause = next_recipient.pause_node().await;
    revoker.revoke().await.unwrap();
    let calls = [queued_call, onward_gift.append(3), child.append(4)];
    drop(pause);
    host.state.barrier.cancel();
    store.append(5).await.unwrap();
    host.assert_final_entries(&[1, 5]).await;

    host.set_conditions_to(&next_recipient, Conditions::HEALTHY);
    for call in calls {
        assert_eq!(call.await, Err(NotExecuted(RejectReason::BrokenReference(ReferenceError::Revoked))));
    }
    assert_eq!(running_call.await, Ok(()));
}

#[tokio::test]
async fn revocation_ends_open_streams_with_an_error() {
    let [host, giver, recipient] = Peer::start_group().await;
    let (revocable, revoker) = giver.connect_to(&host).await.revocable();
    let gift = recipient.redeem_gift(&revocable).await;
    let download = gift.download(1 << 50).await.unwrap();
    let upload = gift.upload(generate_stream(1 << 50));
    wait_until("the upload starts", || host.node.statistics().counters.calls_handled == 2).await;
    drop((gift, revocable));

    revoker.revoke().await.unwrap();
    wait_for("the download fails", verify_stream(download)).await.unwrap_err();
    assert_matches!(wait_for("the upload fails", upload).await, Ok(Err(_)));
}

#[tokio::test]
async fn revocation_can_overtake_a_redemption() {
    let [host, giver, recipient, next_recipient] = Peer::start_group().await;
    let (revocable, revoker) = giver.connect_to(&host).await.revocable();
    let direct = revocable.issue_certificate(next_recipient.node.id()).await.unwrap();
    let onward = recipient.redeem_gift(&revocable).await.issue_certificate(next_recipient.node.id()).await.unwrap();
    revoker.revoke().await.unwrap();
    for certificate in [direct, onward] {
        let gift: StoreRef = next_recipient.node.redeem(certificate);
        gift.append(1).await.unwrap_err();
        assert_eq!(gift.ready().await, Err(ReferenceError::Revoked));
    }
    host.assert_final_entries(&[]).await;
}

#[tokio::test]
async fn depth_of_revocable_gifts_is_limited() {
    let [host, holders @ ..] = Peer::start_group::<3>().await;
    let (mut reference, mut revokers) = (holders[0].connect_to(&host).await, Vec::new());
    while reference.ready().await.is_ok() && revokers.len() < 1000 {
        let (revocable, revoker) = reference.revocable();
        revokers.push(revoker);
        reference = holders[revokers.len() % 2].redeem_gift(&revocable).await;
    }
    assert_matches!(
        reference.ready().await,
        Err(ReferenceError::Limit(LimitError { limit: Limit::RevocationDepth, .. }))
    );
}
