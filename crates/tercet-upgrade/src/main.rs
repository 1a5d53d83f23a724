//! Usage: tercet-upgrade INDEX ADDRESS. Prints its release and the URIs of its `Peer` and its administration, and
//! drains when its input closes.

use std::time::Duration;

use anyhow::Context;
use tercet::{Config, Node, NodeKey};
use tercet_upgrade::{PeerRef, PeerServer};

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let index = std::env::args().nth(1).context("INDEX is missing")?.parse()?;
    let address = std::env::args().nth(2).context("ADDRESS is missing")?.parse()?;
    // Idle sessions close quickly, so that scenarios also run on resumed ones.
    let config = Config { session_linger: Duration::from_millis(200), ..Config::default() };
    let node = Node::builder().key(NodeKey::from_bytes([index; 32])).listen(address).config(config).start().await?;
    let uri = node.publish("peer", &PeerRef::new(&node, PeerServer::default()))?;
    println!("{}\n{}\n{}", env!("CARGO_PKG_VERSION"), uri.expose(), node.publish_administration("admin")?.expose());
    tokio::task::spawn_blocking(|| std::io::copy(&mut std::io::stdin(), &mut std::io::sink())).await??;
    node.shutdown().await;
    Ok(())
}
