//! Usage: persistent-host STATE_DIRECTORY ADDRESS. Prints the URIs of a persistent `Log` and of its administration, and stops
//! for a successor. Release 0.3.0 cannot build it.

use std::time::Duration;

use anyhow::Context;
use tercet::{Node, NodeKey};
use tercet_upgrade::{LogRef, LogServer};

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let directory = std::env::args().nth(1).context("STATE_DIRECTORY is missing")?;
    let address = std::env::args().nth(2).context("ADDRESS is missing")?.parse()?;
    let builder = Node::builder().key(NodeKey::from_bytes([1; 32])).listen(address).state_directory(directory);
    let load_log = |node, _| async move { anyhow::Ok(Some(LogRef::new(&node, LogServer::new(Default::default())))) };
    let node = builder.object_loader(load_log).start().await?;
    let uri = node.publish("log", &node.load_persistent::<LogRef>(1.into()).await?)?;
    println!("{}\n{}", uri.expose(), node.publish_administration("admin")?.expose());
    node.shutdown_for_successor(Duration::ZERO).await;
    Ok(())
}
