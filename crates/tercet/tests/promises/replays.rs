//! A replayed first message changes neither the sessions nor the ticket of its sender.

use std::time::Duration;

use tercet::Config;

use crate::peer::{Peer, wait_until};

async fn run_session(client: &Peer, host: &Peer) {
    client.connect_to(host).await.append(0).await.unwrap();
    wait_until("no session remains", || [host, client].iter().all(|peer| peer.node.statistics().session_count == 0))
        .await;
}

/// Replays the datagrams of all ended sessions, and waits for `handshake_count` handshakes.
async fn replay_handshakes(client: &Peer, host: &Peer, handshake_count: u64) {
    let count_handshakes = || host.node.statistics().counters.handshakes_completed;
    let expected_count = count_handshakes() + handshake_count;
    client.get_link_to(host).replay_datagrams().await;
    wait_until("the host answers the replays", || count_handshakes() >= expected_count).await;
}

#[tokio::test]
async fn keep_a_live_session_when_replays_exceed_the_session_limit() {
    let config = Config { session_linger: Duration::ZERO, max_sessions_per_peer: 1, ..Config::default() };
    let [host, mut client] = Peer::start_configured_group(config).await;
    for _ in 0..2 {
        run_session(&client, &host).await;
        client = client.restart_node().await;
    }
    let store = client.connect_to(&host).await;
    store.append(1).await.unwrap();
    replay_handshakes(&client, &host, 2).await;
    store.append(2).await.unwrap();
    wait_until("one replayed session remains", || host.node.statistics().session_count <= 2).await;

    let client = client.restart_node().await;
    client.connect_to(&host).await.append(3).await.unwrap();
    assert_eq!(host.get_entries(), [0, 0, 1, 2, 3]);
}

#[tokio::test]
async fn replace_a_ticket_after_a_restart_but_not_after_a_replay() {
    let config = Config { session_linger: Duration::ZERO, ..Config::default() };
    let [host, mut client] = Peer::start_configured_group(config).await;
    run_session(&client, &host).await;
    let client = client.restart_node().await;
    run_session(&client, &host).await;
    replay_handshakes(&client, &host, 2).await;
    client.connect_to(&host).await.append(1).await.unwrap();
    let counters = host.node.statistics().counters;
    assert_eq!((counters.handshakes_resumed, counters.tickets_rejected), (1, 0));
}
