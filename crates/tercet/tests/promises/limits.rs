//! A peer at its limits is slowed or refused, and others are not.

use futures_util::future::try_join_all;
use tercet::CallError::NotExecuted;
use tercet::{Config, RejectReason, Remote};

use crate::network::Conditions;
use crate::peer::{Peer, wait_for, wait_until};
use crate::store::{MIB, StoreRef, create_padding, generate_stream, transfer_streams, verify_stream};

const PEER_BUDGET_BYTES: usize = MIB as usize;

fn create_config() -> Config {
    Config { max_buffered_bytes_per_peer: PEER_BUDGET_BYTES, max_wormhole_bytes: 0, ..Config::default() }
}

/// Makes calls until one is refused, and returns the entries of the others.
fn fill_queue(store: &StoreRef) -> Vec<u32> {
    let start_call = |entry| store.append_padded(entry, create_padding(8000)).detach();
    let entries: Vec<u32> = (1..100_000).take_while(|&entry| start_call(entry).is_ok()).collect();
    assert_matches!(start_call(0), Err(NotExecuted(RejectReason::Limit(_))));
    entries
}

#[tokio::test]
async fn full_queue_blocks_no_other_reference_and_refused_calls_take_no_position() {
    let [host, caller] = Peer::start_configured_group(create_config()).await;
    let (blocked, other) = (caller.connect_to(&host).await, caller.connect_to(&host).await);
    let pause = caller.pause_node().await;
    let _calls = (blocked.wait_for_barrier(), blocked.upload(generate_stream(8 * MIB)));
    let expected = fill_queue(&blocked);
    drop(pause);
    host.assert_final_entries(&[]).await;
    let sent_bytes = caller.get_link_to(&host).get_byte_count();
    assert!(sent_bytes < 2 * PEER_BUDGET_BYTES, "the host accepted {sent_bytes} bytes for a blocked queue");
    wait_for("the other reference transfers", transfer_streams(&other, MIB)).await;

    host.state.barrier.cancel();
    host.wait_for_entries(&expected).await;
    blocked.writable().await;
    blocked.append(0).await.unwrap();
}

#[tokio::test]
async fn calls_in_unopened_queues_do_not_starve_their_fence() {
    let [host, giver, recipient] = Peer::start_configured_group(create_config()).await;
    let store = giver.connect_to(&host).await;
    store.wait_for_barrier().detach().unwrap();
    store.append_padded(0, create_padding(MIB / 3)).detach().unwrap();
    store.append_padded(0, create_padding(MIB / 3)).detach().unwrap();
    let mut call_count = 2;
    // The giver's gifts to itself share the budget that their fence needs.
    for peer in [&giver, &giver, &giver, &recipient] {
        let gift = peer.redeem_gift(&store).await;
        call_count += (0..40).take_while(|_| gift.append_padded(1, create_padding(8000)).detach().is_ok()).count();
    }
    host.assert_final_entries(&[]).await;
    host.state.barrier.cancel();
    wait_until("all calls have run", || host.get_entries().len() == call_count).await;
    assert_eq!(host.get_entries()[..3], [0, 0, 1]);
}

#[tokio::test]
async fn unacknowledged_replies_stop_only_their_callers_calls() {
    let [host, caller, other_caller] = Peer::start_configured_group(create_config()).await;
    let store = caller.connect_to(&host).await;
    host.set_conditions_to(&caller, Conditions::HELD);
    let calls: Vec<_> = (0..100).map(|_| store.read_bytes(200_000)).collect();
    wait_until("the replies fill the budget", || host.get_entries().len() >= 5).await;
    transfer_streams(&other_caller.connect_to(&host).await, 4 * MIB).await;
    let started_count = host.get_entries().len();
    assert!(started_count * 200_000 <= 2 * PEER_BUDGET_BYTES, "{started_count} calls started");

    host.set_conditions_to(&caller, Conditions::HEALTHY);
    try_join_all(calls).await.unwrap();
}

#[tokio::test]
async fn one_node_id_cannot_hold_unlimited_sessions() {
    let config = Config { max_sessions_per_peer: 2, ..Config::default() };
    let [host, caller, other_caller] = Peer::start_configured_group(config).await;
    let mut duplicates = Vec::new();
    for _ in 0..6 {
        let duplicate = caller.start_duplicate().await;
        duplicates.push((duplicate.node.connect::<StoreRef>(&host.uri).await, duplicate));
    }
    wait_until("two sessions remain", || host.node.statistics().session_count == 2).await;
    other_caller.connect_to(&host).await.append(1).await.unwrap();
}

#[tokio::test]
async fn recipient_with_many_identities_does_not_get_others_refused() {
    let config = Config { max_references: 64, ..Config::default() };
    let [host, giver, recipient, other_recipient, identities @ ..] = Peer::start_configured_group::<8>(config).await;
    let store = giver.connect_to(&host).await;
    let (gift, earlier_gift) = (recipient.redeem_gift(&store).await, other_recipient.redeem_gift(&store).await);
    let mut onward_gifts = Vec::new();
    for identity in identities.iter().cycle().take(200) {
        let onward_gift = identity.redeem_gift(&gift).await;
        onward_gifts.push((onward_gift.ready().await, onward_gift));
    }
    let hosted_count = host.node.statistics().hosted_reference_count;
    assert!(hosted_count < 100, "the host keeps {hosted_count} references");

    earlier_gift.append(1).await.unwrap();
    other_recipient.redeem_gift(&store).await.append(2).await.unwrap();
}

#[tokio::test]
async fn unread_result_streams_are_limited() {
    let [host, caller] = Peer::start_configured_group(Config { max_references_per_peer: 4, ..Config::default() }).await;
    let store = caller.connect_to(&host).await;
    let unread_streams = try_join_all([10; 4].map(|length| store.download(length))).await;
    let error = verify_stream(store.download(10).await.unwrap()).await.unwrap_err();
    assert!(error.to_string().contains("5 exceeds max_references_per_peer = 4"), "{error}");
    for stream in unread_streams.unwrap() {
        assert_eq!(verify_stream(stream).await.unwrap(), 10);
    }
    assert_eq!(verify_stream(store.download(10).await.unwrap()).await.unwrap(), 10);
}

#[tokio::test]
async fn concurrent_handlers_create_no_more_results_than_their_caller_has_room_for() {
    let [host, caller] = Peer::start_configured_group(create_config()).await;
    let store = caller.connect_to(&host).await;
    let calls: Vec<_> = (0..100).map(|_| store.read_bytes_after_barrier(200_000)).collect();
    wait_until("all handlers have started", || host.node.statistics().counters.calls_handled == 100).await;
    host.set_conditions_to(&caller, Conditions::HELD);
    host.state.barrier.cancel();
    host.assert_final_entries(&[200_000; PEER_BUDGET_BYTES.div_ceil(200_000)]).await;

    host.set_conditions_to(&caller, Conditions::HEALTHY);
    try_join_all(calls).await.unwrap();
}

#[tokio::test]
async fn references_to_a_paused_host_share_one_limit() {
    let config = Config { max_buffered_bytes: 8 * PEER_BUDGET_BYTES, ..create_config() };
    let [host, other_host, caller] = Peer::start_configured_group(config).await;
    let other_store = caller.connect_to(&other_host).await;
    let stores = futures_util::future::join_all((0..20).map(|_| caller.connect_to(&host))).await;
    let _pause = host.pause_node().await;
    let call_count: usize = stores.iter().map(|store| fill_queue(store).len()).sum();
    assert!(call_count * 8000 <= PEER_BUDGET_BYTES * 5 / 4, "the caller accepted {call_count} calls");
    other_store.append_padded(1, create_padding(8000)).await.unwrap();
}
