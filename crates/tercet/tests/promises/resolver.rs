//! A name service that never answers pins nothing beyond the handoff.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::future::join_all;
use tercet::platform::{BoxFuture, Datagram, DatagramSocket, Platform, Sockets, StreamSocket};
use tercet::{Config, Node, NodeKey, Reference, Uri};
use tercet_proto::{Entropy, Transmit};

/// Each pending lookup holds a clone.
#[derive(Clone, Debug, Default)]
struct StalledPlatform(Arc<()>);

impl Platform for StalledPlatform {
    fn bind(&self, _: Option<SocketAddr>, _: usize, _: &Config) -> io::Result<Sockets> {
        Ok(Sockets { datagram_sockets: vec![Box::new(SilentSocket)], listener: None, local_address: None })
    }

    fn dial(&self, _: SocketAddr, _: Option<IpAddr>) -> BoxFuture<io::Result<Box<dyn StreamSocket>>> {
        Box::pin(std::future::pending())
    }

    fn resolve(&self, _: &str) -> BoxFuture<io::Result<Vec<IpAddr>>> {
        let clone = self.clone();
        Box::pin(async move {
            let _clone = clone;
            std::future::pending().await
        })
    }

    fn create_entropy(&self) -> Entropy {
        Entropy::from_seed([0; 32])
    }

    fn descriptor_limit(&self) -> usize {
        1024
    }
}

struct SilentSocket;

impl DatagramSocket for SilentSocket {
    fn poll_readable(&self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Pending
    }

    fn receive(&self, _: bool, _: &mut dyn FnMut(Datagram<'_>)) -> bool {
        false
    }

    fn send(&self, transmits: &[Transmit], _: &[u8]) -> usize {
        transmits.len()
    }
}

#[tokio::test(start_paused = true)]
async fn lookups_behind_a_stalled_resolver_end_with_their_handoffs() {
    let platform = Arc::new(StalledPlatform::default());
    let count_lookups = || Arc::strong_count(&platform.0) - 1;
    let node = Node::builder().platform(platform.clone()).start().await.unwrap();
    let create_uri = |_| Uri::new(&NodeKey::generate(), "", ["stalled.test:1".parse().unwrap()]);
    let (uris, timeout): (Vec<_>, _) = ((0..300).map(create_uri).collect(), node.config().handoff_timeout);
    let (results, pending_count) =
        tokio::join!(join_all(uris.iter().map(|uri| node.connect::<Reference>(uri))), async {
            tokio::time::sleep(timeout / 2).await;
            count_lookups()
        });
    assert!(results.iter().all(Result::is_err));
    tokio::time::sleep(timeout / 10).await;
    assert_eq!((pending_count, count_lookups()), (300, 0));
}
