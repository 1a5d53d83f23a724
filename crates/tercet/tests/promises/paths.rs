//! Sessions work over whichever paths exist, and survive the loss of one.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tercet::{Config, Node, Paths, Remote};
use tokio::time::sleep;

use crate::network::Conditions;
use crate::peer::{Peer, publish_store, wait_for, wait_until};
use crate::store::{MIB, StoreRef, TestStore, generate_stream, transfer_streams, verify_stream};

#[tokio::test]
async fn handoff_and_small_calls_need_no_connection() {
    let config = Config { lease_duration: Duration::from_secs(2), ..Config::default() };
    let [host, giver, recipient] = Peer::start_configured_group(config.clone()).await;
    let gift = recipient.redeem_gift(&giver.connect_to(&host).await).await;
    gift.append(1).await.unwrap();
    sleep(3 * config.lease_duration).await;
    wait_until("no connection is open", || recipient.node.statistics().connection_count == 0).await;
    gift.append(2).await.unwrap();
    assert_eq!(host.get_entries(), [1, 2]);
}

#[tokio::test]
async fn handoff_works_with_udp_blocked_in_either_direction() {
    let (healthy, blocked) = (Conditions::HEALTHY, Conditions::UDP_BLOCKED);
    for (forward, backward) in [(blocked, blocked), (blocked, healthy), (healthy, blocked)] {
        let [host, giver, recipient] = Peer::start_group().await;
        let store = giver.connect_to(&host).await;
        // The giver's session is established when UDP fails; the recipient's is not.
        for peer in [&giver, &recipient] {
            peer.set_conditions_to(&host, forward);
            host.set_conditions_to(peer, backward);
        }
        store.append(1).await.unwrap();
        let gift = recipient.redeem_gift(&store).await;
        gift.append(2).await.unwrap();
        transfer_streams(&gift, MIB).await;
        assert_eq!(host.get_entries(), [1, 2]);
    }
}

#[tokio::test]
async fn handoff_works_between_clients_over_ipv6_and_host_names() {
    for (listen_address, advertised_address) in [("[::1]:0", "[::1]:0"), ("127.0.0.1:0", "localhost:0")] {
        let builder = Node::builder().listen(listen_address.parse().unwrap());
        let host = builder.advertise(advertised_address.parse().unwrap()).start().await.unwrap();
        let (giver, recipient) = tokio::try_join!(Node::builder().start(), Node::builder().start()).unwrap();
        let store: StoreRef = giver.connect(&publish_store(&host).0).await.unwrap();
        let certificate = store.issue_certificate(recipient.id()).await.unwrap();
        assert!(certificate.addresses().contains(&host.addresses()[0]), "{certificate:?}");
        transfer_streams(&recipient.redeem(certificate), MIB).await;
    }
}

#[tokio::test]
async fn server_streams_to_and_from_a_client_that_it_cannot_dial() {
    for paths in [Paths::Auto, Paths::TcpOnly] {
        let server = Node::bind("127.0.0.1:0").await.unwrap();
        let (uri, state) = publish_store(&server);
        let client = Node::builder().config(Config { paths, ..Config::default() }).start().await.unwrap();
        let store: StoreRef = client.connect(&uri).await.unwrap();
        store.save_reference(StoreRef::new(&client, TestStore(Default::default()))).await.unwrap();
        let callback = state.references.lock().pop().unwrap();
        transfer_streams(&callback, 4 * MIB).await;
    }
}

#[tokio::test]
async fn streams_survive_connection_resets() {
    for paths in [Paths::Auto, Paths::TcpOnly] {
        let [host, caller] = Peer::start_configured_group(Config { paths, ..Config::default() }).await;
        let (store, link) = (caller.connect_to(&host).await, caller.get_link_to(&host));
        let reset_repeatedly = async {
            for threshold in [1, 8, 16, 24] {
                wait_until("the upload advances", || link.get_byte_count() as u64 > threshold * MIB).await;
                host.network.reset_connections();
            }
        };
        tokio::join!(transfer_streams(&store, 48 * MIB), reset_repeatedly);
        assert_eq!(host.node.statistics().counters.calls_handled, 2);
    }
}

#[tokio::test]
async fn endless_stream_yields_the_only_connection_and_resumes() {
    for paths in [Paths::Auto, Paths::TcpOnly] {
        let config = Config { paths, max_connections: 1, ..Config::default() };
        let [center, first, others @ ..] = Peer::start_configured_group::<5>(config).await;
        let endless = first.connect_to(&center).await.download(1 << 50).await.unwrap();
        let link = center.get_link_to(&first);
        link.set_conditions(Conditions { delay: Duration::from_millis(50), ..Conditions::HEALTHY });
        let transfer_as_host_and_caller = async |peer: &Peer| {
            transfer_streams(&peer.connect_to(&center).await, MIB).await;
            transfer_streams(&center.connect_to(peer).await, MIB).await;
        };
        let transfer_all = async {
            join_all(others.iter().map(transfer_as_host_and_caller)).await;
            let target_count = link.get_byte_count() + 4 * MIB as usize;
            wait_until("the endless stream resumes", || link.get_byte_count() > target_count).await;
        };
        tokio::select! {
            result = verify_stream(endless) => panic!("the endless stream ended: {result:?}"),
            () = transfer_all => assert!(center.node.statistics().counters.connections_evicted > 0),
        }
    }
}

#[tokio::test]
async fn stream_from_a_killed_node_ends_in_an_error() {
    let config = Config { lease_duration: Duration::from_secs(2), ..Config::default() };
    let [mut sender, receiver] = Peer::start_configured_group(config).await;
    let download = receiver.connect_to(&sender).await.download(1 << 50).await.unwrap();
    let _upload = sender.connect_to(&receiver).await.upload(generate_stream(1 << 50));
    wait_until("the upload starts", || receiver.node.statistics().counters.calls_handled == 1).await;
    sender.kill_node().await;

    wait_for("the download fails", verify_stream(download)).await.unwrap_err();
    wait_until("the upload fails", || matches!(receiver.state.upload_results.lock()[..], [Err(_)])).await;
}

#[tokio::test]
#[ignore = "measures time; run it with --release --nocapture on an idle machine"]
async fn blocked_udp_delays_only_the_first_session() {
    let [caller, hosts @ ..] = Peer::start_group::<4>().await;
    let mut durations = Vec::new();
    for host in &hosts {
        caller.set_conditions_with(host, Conditions::UDP_BLOCKED);
        let start = Instant::now();
        caller.connect_to(host).await.append(1).await.unwrap();
        durations.push(start.elapsed().as_millis());
    }
    println!("first results after {durations:?} ms");
    assert_matches!(&durations[..], [..500, ..100, ..100]);
}
