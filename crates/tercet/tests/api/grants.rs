//! Narrowed and revocable gifts.

use std::time::Duration;

use anyhow::Result;
use tercet::{Config, Grant, ReferenceError, RejectReason, Remote};

use crate::support::*;

test_matrix!(
    restrictions_intersect_and_apply_only_to_gifts,
    published_reference_keeps_its_restrictions,
    onward_gifts_can_be_forbidden,
    gift_breaks_after_its_lifetime,
    revocation_ends_descendants_but_not_siblings,
    revocation_is_idempotent_and_covers_later_gifts,
);

async fn restrictions_intersect_and_apply_only_to_gifts() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    let restricted = host
        .service
        .restrict(Grant::new().methods(["read_log", "echo"]))
        .restrict(Grant::new().methods(["read_log", "append"]));
    restricted.append(1).detach()?;
    let gift = recipient.receive_gift(&restricted).await;
    let expected = RejectReason::NotGranted { method: "append".into(), granted: vec!["read_log".into()] };
    assert_eq!(expect_not_executed(gift.append(2).await), expected);
    assert_eq!(gift.read_log().await?, [1]);
    Ok(())
}

async fn published_reference_keeps_its_restrictions() -> Result<()> {
    let grant = Grant::new().methods(["read_log"]);
    let (_host, service) = host_remotely(|node| ServiceRef::new(node, Server::default()).restrict(grant)).await;
    assert_contains(expect_not_executed(service.append(1).await), "outside the grant");
    assert!(service.read_log().await?.is_empty());
    Ok(())
}

async fn onward_gifts_can_be_forbidden() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    let third = Host::start(&recipient.node).await;
    let gift = recipient.receive_gift(&host.service.restrict(Grant::new().no_onward_gifts())).await;
    assert_eq!(third.receive_gift(&gift).await.ready().await, Err(ReferenceError::OnwardGiftForbidden));
    assert_eq!(gift.append(1).await?, 1);
    Ok(())
}

async fn gift_breaks_after_its_lifetime() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    let gift = recipient.receive_gift(&host.service.restrict(Grant::new().lifetime(Duration::from_millis(300)))).await;
    assert_eq!(gift.closed().await, ReferenceError::GiftExpired);
    Ok(())
}

async fn revocation_ends_descendants_but_not_siblings() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    let third = Host::start(&recipient.node).await;
    let (revocable, revoker) = host.service.revocable();
    let gift = recipient.receive_gift(&revocable).await;
    let descendant = third.receive_gift(&gift).await;
    let sibling = recipient.receive_gift(&host.service).await;
    descendant.append(1).await?;

    let confirmation = revoker.revoke();
    drop((revocable, revoker));
    confirmation.await?;
    for revoked in [gift, descendant] {
        assert_eq!(
            expect_not_executed(revoked.append(2).await),
            RejectReason::BrokenReference(ReferenceError::Revoked)
        );
    }
    assert_eq!(sibling.read_log().await?, [1]);
    Ok(())
}

async fn revocation_is_idempotent_and_covers_later_gifts() -> Result<()> {
    let (_giver, host, recipient) = start_triple().await;
    let (revocable, revoker) = host.service.revocable();
    revoker.revoke().await?;
    revoker.revoke().await?;
    assert_eq!(recipient.receive_gift(&revocable).await.ready().await, Err(ReferenceError::Revoked));
    Ok(())
}

#[tokio::test]
async fn revoker_keeps_its_session_open_without_references() -> Result<()> {
    let host = start_node_with(Config { session_linger: Duration::ZERO, ..Config::default() }).await;
    let giver = Host::start(&host).await;
    let recipient = Host::start(&giver.node).await;
    let (revocable, revoker) = giver.receive_gift(&ServiceRef::new(&host, Server::default())).await.revocable();
    let gift = recipient.receive_gift(&revocable).await;
    gift.append(1).await?;

    drop((revocable, giver.service));
    wait_until(|| host.statistics().hosted_reference_count == 1).await;
    // Gives the host time to close the session if it counts as idle.
    tokio::time::sleep(Duration::from_millis(200)).await;
    revoker.revoke().await?;
    assert_eq!(gift.closed().await, ReferenceError::Revoked);
    Ok(())
}
