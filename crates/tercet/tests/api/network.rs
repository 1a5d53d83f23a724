//! Addresses, start-up errors and the connection pool.

use std::os::fd::OwnedFd;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tercet::{Address, Config, Node, NodeKey, Paths};

use crate::support::*;

test_matrix!(
    client_without_listener_receives_callbacks,
    advertised_host_name_is_resolved,
    more_streaming_peers_than_connections_all_finish,
);

/// Uses both a small call and a stream, and thus both paths.
async fn assert_reachable(client: &Node, host: &Node) {
    let service: ServiceRef = client.connect(&publish_server(host)).await.unwrap();
    let download = service.download(1_000_000).await.unwrap();
    assert!(read_to_end(download).await.unwrap() == generate_bytes(1_000_000));
}

async fn client_without_listener_receives_callbacks() -> Result<()> {
    let client = Node::builder().config(create_config()).start().await?;
    assert_eq!((client.addresses(), client.local_address()), (&[][..], None));
    let host = Host::start(&client).await;
    let callback = host.receive_gift(&ServiceRef::new(&client, Server::default())).await;
    let data = generate_bytes(1_000_000);
    assert!(callback.upload(data.clone().into()).await?.unwrap() == data);
    Ok(())
}

async fn advertised_host_name_is_resolved() -> Result<()> {
    let host = create_builder().advertise(Address::Name { host: "localhost".into(), port: 0 }).start().await?;
    assert_eq!(host.addresses()[0].to_string(), format!("localhost:{}", host.local_address().unwrap().port()));
    assert_reachable(&start_node().await, &host).await;
    Ok(())
}

async fn more_streaming_peers_than_connections_all_finish() -> Result<()> {
    let host = start_node_with(Config { max_connections: 4, ..create_config() }).await;
    let uri = publish_server(&host);
    let download = async |_| {
        let service: ServiceRef = start_node().await.connect(&uri).await?;
        let data = read_to_end(service.download(1_000_000).await?).await?;
        assert!(host.statistics().connection_count <= 4);
        anyhow::Ok(data.len())
    };
    assert_eq!(try_join_all((0..20).map(download)).await?, [1_000_000; 20]);
    Ok(())
}

#[tokio::test]
#[ignore = "requires an IPv6 loopback address"]
async fn ipv6_host_is_reachable_from_any_client() -> Result<()> {
    let host = Node::bind("[::1]:0").await?;
    for client in [Node::builder().start().await?, Node::bind("[::1]:0").await?, start_node().await] {
        assert_reachable(&client, &host).await;
    }
    Ok(())
}

#[tokio::test]
async fn wildcard_listener_advertises_interface_addresses() -> Result<()> {
    let host = Node::bind("0.0.0.0:0").await?;
    let port = host.local_address().unwrap().port();
    assert!(!host.addresses().is_empty());
    for address in host.addresses() {
        assert!(matches!(address, Address::Ip(ip) if !ip.ip().is_unspecified() && ip.port() == port), "{address}");
    }
    Ok(())
}

/// A child process has copies of a stopped node's descriptors until it calls `exec`.
#[tokio::test(start_paused = true)]
async fn start_waits_for_an_address_that_is_still_bound() -> Result<()> {
    let address = allocate_address();
    let sockets = (std::net::TcpListener::bind(address)?, std::net::UdpSocket::bind(address)?);
    let close_sockets = async move {
        for socket in [OwnedFd::from(sockets.0), sockets.1.into()] {
            tokio::time::sleep(Duration::from_secs(1)).await;
            drop(socket);
        }
    };
    let (node, ()) = tokio::join!(Node::bind(address), close_sockets);
    assert_eq!(node?.local_address(), Some(address));
    Ok(())
}

#[tokio::test]
async fn start_errors_name_the_cause() -> Result<()> {
    let node = start_node().await;
    let address = node.local_address().unwrap();
    assert_contains(Node::bind(address).await.unwrap_err(), &format!("cannot bind to {address}"));
    assert_contains(Node::bind("no port").await.unwrap_err(), "\"no port\"");
    let cases = [
        (Node::builder().config(Config { max_connections: 0, ..Config::default() }), "`max_connections`: 0"),
        (Node::builder().advertise(address.into()), "without `listen`"),
        (Node::builder().metrics_interval(std::time::Duration::ZERO), "`metrics_interval`"),
    ];
    for (builder, expected) in cases {
        assert_contains(builder.start().await.unwrap_err(), expected);
    }
    Ok(())
}

/// The host has started a session with one of the worker's partitions, and the gifts arrive in all of them.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn gifts_of_an_undialable_host_without_udp_reach_every_partition() {
    let config = Config { paths: Paths::TcpOnly, handoff_timeout: Duration::from_secs(5), ..Config::default() };
    let builder = |seed| Node::builder().key(NodeKey::from_bytes([seed; 32])).config(config.clone());
    let listener = |seed| builder(seed).listen(([127, 0, 0, 1], 0).into());
    // A bound socket that does not listen refuses connections.
    let closed_socket = tokio::net::TcpSocket::new_v4().unwrap();
    closed_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    for host in [builder(0), listener(0).advertise(closed_socket.local_addr().unwrap().into())] {
        let (host, worker) = (host.start().await.unwrap(), listener(1).start().await.unwrap());
        let (object, worker_uri) = (ServiceRef::new(&host, Server::default()), publish_server(&worker));
        let own_session: ServiceRef = host.connect(&worker_uri).await.unwrap();
        own_session.append_to(object.clone(), 1).await.unwrap().unwrap();
        for seed in 2..10 {
            let giver = listener(seed).start().await.unwrap();
            let uri = publish_server(&giver);
            host.connect::<ServiceRef>(&uri).await.unwrap().store_reference(object.clone()).await.unwrap();
            let gift = giver.connect::<ServiceRef>(&uri).await.unwrap().take_reference().await.unwrap().unwrap();
            let recipient: ServiceRef = giver.connect(&worker_uri).await.unwrap();
            recipient.append_to(gift, seed.into()).await.unwrap().expect("a gift of the host failed");
        }
        assert_eq!(object.read_log().await.unwrap(), Vec::from_iter(1..10));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn session_that_a_host_has_dialled_back_carries_the_requests_of_other_partitions() {
    let config = Config { paths: Paths::TcpOnly, session_linger: Duration::ZERO, ..Config::default() };
    let builder = |seed| Node::builder().key(NodeKey::from_bytes([seed; 32])).config(config.clone());
    let start_listener = async |seed| builder(seed).listen(([127, 0, 0, 1], 0).into()).start().await.unwrap();
    let (host, worker) = (builder(0).start().await.unwrap(), start_listener(1).await);
    let (object, worker_uri) = (ServiceRef::new(&host, Server::default()), publish_server(&worker));
    let mut own_session = Some(host.connect::<ServiceRef>(&worker_uri).await.unwrap());
    let count_host_sessions = || worker.peers().iter().filter(|peer| peer.node_id == host.id()).count();
    let mut givers = Vec::new();
    for seed in 2..18 {
        let giver = start_listener(seed).await;
        let uri = publish_server(&giver);
        let giver_session: ServiceRef = host.connect(&uri).await.unwrap();
        giver_session.store_reference(object.clone()).await.unwrap();
        let gift = giver.connect::<ServiceRef>(&uri).await.unwrap().take_reference().await.unwrap().unwrap();
        let recipient: ServiceRef = giver.connect(&worker_uri).await.unwrap();
        if own_session.is_some() {
            recipient.store_reference(gift.clone()).await.unwrap();
        }
        recipient.append_to(gift, seed.into()).await.unwrap().expect("a gift of the host failed");
        // The stored gift keeps the first session that the host has dialled back.
        if own_session.take_if(|_| count_host_sessions() == 2).is_some() {
            wait_until(|| count_host_sessions() == 1).await;
        }
        givers.push((giver, giver_session));
    }
    assert!(own_session.is_none(), "the host never dialled back");
}
