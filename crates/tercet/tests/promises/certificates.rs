//! A certificate works once, for its recipient, until it expires.

use std::time::Duration;

use futures_util::future::join_all;
use tercet::CallError::{NotExecuted, OutcomeUnknown};
use tercet::{Certificate, Config, ReferenceError, Remote, UnknownReason};
use tokio::time::sleep;

use crate::network::Conditions;
use crate::peer::{Peer, wait_until};
use crate::store::StoreRef;

#[tokio::test]
async fn certificate_works_once_across_sessions_and_replayed_packets() {
    let [host, giver, recipient] = Peer::start_group().await;
    let duplicate = recipient.start_duplicate().await;
    let store = giver.connect_to(&host).await;
    let certificate = store.issue_certificate(recipient.node.id()).await.unwrap();

    let gifts =
        [&recipient, &duplicate, &recipient, &duplicate].map(|peer| peer.node.redeem::<StoreRef>(certificate.clone()));
    let outcomes = join_all(gifts.iter().map(|gift| gift.append(1))).await;
    assert_eq!(outcomes.iter().flatten().count(), 1, "{outcomes:?}");
    let errors: Vec<_> = join_all(gifts.iter().map(Remote::ready)).await.into_iter().filter_map(Result::err).collect();
    assert_eq!(errors, vec![ReferenceError::AlreadyRedeemed; 3]);

    // Without the sessions, only the record of the serial stops a replayed first message.
    host.node.evict(recipient.node.id());
    for peer in [&recipient, &duplicate] {
        peer.get_link_to(&host).replay_datagrams().await;
    }
    host.assert_final_entries(&[1]).await;
}

#[tokio::test]
async fn other_node_can_neither_use_nor_consume_a_certificate() {
    let [host, giver, recipient, other] = Peer::start_group().await;
    let certificate = giver.connect_to(&host).await.issue_certificate(recipient.node.id()).await.unwrap();
    for peer in [&other, &giver, &host] {
        let gift: StoreRef = peer.node.redeem(certificate.clone());
        gift.append(1).await.unwrap_err();
        assert_eq!(gift.ready().await, Err(ReferenceError::WrongRecipient));
    }

    // The presenter writes its own ID into the certificate, so that no local check can stop it.
    let mut bytes = certificate.to_bytes();
    let offset = bytes.windows(32).position(|window| window == recipient.node.id().as_bytes()).unwrap();
    bytes[offset..][..32].copy_from_slice(other.node.id().as_bytes());
    let forged: StoreRef = other.node.redeem(Certificate::from_bytes(&bytes).unwrap());
    forged.append(2).await.unwrap_err();
    assert_eq!(forged.ready().await, Err(ReferenceError::InvalidCertificate));

    recipient.node.redeem::<StoreRef>(certificate).append(3).await.unwrap();
    assert_eq!(host.get_entries(), [3]);
}

#[tokio::test]
async fn altered_copies_of_a_used_certificate_are_refused() {
    let [host, giver, recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    let certificate = store.issue_certificate(recipient.node.id()).await.unwrap();
    let gift: StoreRef = recipient.node.redeem(certificate.clone());
    gift.ready().await.unwrap();

    let alter_byte = |offset: usize| {
        let mut bytes = certificate.to_bytes();
        bytes[offset] ^= 1;
        // An altered address would direct packets outside the test's network.
        Certificate::from_bytes(&bytes).ok().filter(|altered| altered.addresses() == certificate.addresses())
    };
    let copies = (0..certificate.to_bytes().len()).filter_map(alter_byte);
    let outcomes = join_all(copies.map(|copy| recipient.node.redeem::<StoreRef>(copy).append(1))).await;
    assert!(outcomes.len() > 64 && outcomes.iter().all(Result::is_err), "{outcomes:?}");
    gift.append(2).await.unwrap();
    assert_eq!(host.get_entries(), [2]);
}

#[tokio::test]
async fn expired_certificate_stays_unusable_after_its_record_is_purged() {
    let config = Config { certificate_ttl: Duration::from_secs(2), ..Config::default() };
    let [host, giver, mut recipient] = Peer::start_configured_group(config).await;
    let store = giver.connect_to(&host).await;
    let unused = store.issue_certificate(recipient.node.id()).await.unwrap();
    let used = store.issue_certificate(recipient.node.id()).await.unwrap();
    recipient.node.redeem::<StoreRef>(used.clone()).append(1).await.unwrap();
    wait_until("the record is purged", || host.node.statistics().certificate_record_count == 0).await;

    // The expired certificates and a valid one share the first handshake of a new process.
    let recipient = recipient.restart_node().await;
    let expired_gifts = [used, unused].map(|certificate| recipient.node.redeem::<StoreRef>(certificate));
    let _calls = expired_gifts.each_ref().map(|gift| gift.append(2));
    recipient.redeem_gift(&store).await.append(3).await.unwrap();
    for gift in expired_gifts {
        assert_eq!(gift.ready().await, Err(ReferenceError::CertificateExpired));
    }
    host.node.evict(recipient.node.id());
    recipient.get_link_to(&host).replay_datagrams().await;
    host.assert_final_entries(&[1, 3]).await;
}

#[tokio::test]
async fn refusal_of_a_retransmitted_first_message_is_not_proof() {
    let [host, giver, recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    let call = recipient.run_unanswered_first_call(&host, &store).await;
    host.node.evict(recipient.node.id());
    wait_until("the host refuses a copy", || host.node.statistics().counters.certificates_refused > 0).await;
    // A connection still holds the first session's response, which would lead to a reset instead.
    host.network.reset_connections();
    sleep(Duration::from_millis(100)).await;
    host.set_conditions_to(&recipient, Conditions::HEALTHY);

    assert_eq!(call.await, Err(OutcomeUnknown(UnknownReason::BrokenReference(ReferenceError::AlreadyRedeemed))));
    host.assert_final_entries(&[1]).await;
}

#[tokio::test]
async fn certificate_outlives_its_givers_session() {
    let [host, giver, recipient] = Peer::start_group().await;
    let child = giver.connect_to(&host).await.create_child(1).await.unwrap();
    let certificate = child.issue_certificate(recipient.node.id()).await.unwrap();
    giver.node.shutdown().await;
    wait_until("the giver's session ends", || host.node.statistics().session_count == 0).await;
    recipient.node.redeem::<StoreRef>(certificate).append(2).await.unwrap();
    assert_eq!(host.get_entries(), [1, 2]);
}

#[tokio::test]
async fn abandoned_gifts_release_their_object() {
    let duration = Duration::from_secs(2);
    let config = Config { certificate_ttl: duration, lease_duration: duration, ..Config::default() };
    let [host, giver, mut recipient] = Peer::start_configured_group(config).await;
    let child = giver.connect_to(&host).await.create_child(1).await.unwrap();
    let _unredeemed = child.issue_certificate(recipient.node.id()).await.unwrap();
    let gift = recipient.redeem_gift(&child).await;
    gift.ready().await.unwrap();
    assert_eq!(host.node.statistics().object_count, 2);
    drop(child);
    recipient.kill_node().await;

    let is_drained = || {
        let statistics = host.node.statistics();
        let state_count =
            statistics.session_count + statistics.retained_session_count + statistics.certificate_record_count;
        statistics.object_count == 1 && state_count == 0
    };
    wait_until("the host keeps only its published object", is_drained).await;
    assert_matches!(gift.append(2).await, Err(NotExecuted(_)));
}

#[tokio::test]
async fn old_packets_do_not_shorten_the_life_of_a_certificate() {
    let config = Config { certificate_ttl: Duration::from_secs(2), ..Config::default() };
    let [host, giver, recipient] = Peer::start_configured_group(config).await;
    let store = giver.connect_to(&host).await;
    host.set_conditions_to(&giver, Conditions::HELD);
    let call = store.append(1);
    host.wait_for_entries(&[1]).await;
    giver.set_conditions_to(&host, Conditions::HELD);
    let pause = host.pause_node().await;
    sleep(Duration::from_millis(2500)).await;
    host.set_conditions_to(&giver, Conditions::HEALTHY);
    sleep(Duration::from_millis(100)).await;

    let gift = recipient.redeem_gift(&store).await;
    drop(pause);
    assert_eq!((call.await, gift.append(2).await), (Ok(()), Ok(())));
}

#[tokio::test]
async fn refusal_names_its_cause_after_the_giver_has_left() {
    let config = Config { certificate_ttl: Duration::from_secs(3), ..Config::default() };
    let [host, giver, recipient] = Peer::start_configured_group(config).await;
    let certificate = giver.connect_to(&host).await.issue_certificate(recipient.node.id()).await.unwrap();
    let gift: StoreRef = recipient.node.redeem(certificate.clone());
    gift.ready().await.unwrap();
    giver.node.shutdown().await;

    for expected in [ReferenceError::AlreadyRedeemed, ReferenceError::CertificateExpired] {
        // The duplicate needs a handshake, which the certificate must admit.
        for peer in [&recipient, &recipient.start_duplicate().await] {
            assert_eq!(peer.node.redeem::<StoreRef>(certificate.clone()).ready().await, Err(expected.clone()));
        }
        wait_until("the host forgets the giver", || host.node.statistics().retained_session_count == 0).await;
    }
}
