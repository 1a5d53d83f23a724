//! A shard's connections to other shards, which exist only while they are used.
//!
//! Permanent ones would cost a session for each pair of shards, whose probes use 4 cores with 400 shards.

use std::{collections::HashMap, convert::Infallible, time::Duration};

use parking_lot::Mutex;
use tercet::{Node, NodeId, Reconnecting, Uri};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{BuildError, Result, shard::ShardRef};

/// A call waits this long for a new connection. Afterwards, calls fail at once while the shard is not healthy.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection is closed after one to two of these periods without a new call.
const IDLE_PERIOD: Duration = Duration::from_secs(15);

pub struct ConnectionPool {
    node: Node,
    connections: Mutex<HashMap<NodeId, Connection>>,
}

struct Connection {
    uri: Uri,
    handle: Reconnecting<ShardRef>,
    connect_deadline: Instant,
    /// Whether it was requested in the current [`IDLE_PERIOD`].
    is_used: bool,
}

impl ConnectionPool {
    pub fn new(node: &Node) -> Self {
        Self { node: node.clone(), connections: Mutex::default() }
    }

    /// Returns the shard of `uri` if it is healthy, or becomes so on a new connection.
    pub async fn connect_shard(&self, uri: &Uri) -> Result<ShardRef> {
        let (handle, deadline) = {
            let mut connections = self.connections.lock();
            let create_connection = || Connection {
                uri: uri.clone(),
                handle: Reconnecting::new(&self.node, uri.clone()),
                connect_deadline: Instant::now() + CONNECT_TIMEOUT,
                is_used: true,
            };
            let connection = connections.entry(uri.node_id()).or_insert_with(create_connection);
            if connection.uri != *uri {
                *connection = create_connection();
            }
            connection.is_used = true;
            (connection.handle.clone(), connection.connect_deadline)
        };
        let shard = timeout_at(deadline, handle.ready()).await.ok().and_then(Result::ok);
        shard.ok_or_else(|| BuildError::Unavailable(format!("node {} is not healthy", uri.node_id())))
    }

    /// Releases the unused connections. A call in progress keeps its session.
    pub async fn close_idle_connections(&self) -> Infallible {
        loop {
            sleep(IDLE_PERIOD).await;
            self.connections.lock().retain(|_, connection| std::mem::take(&mut connection.is_used));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::DiskShard;

    #[tokio::test]
    async fn only_used_connections_stay_open() {
        let (directory, host) = (tempfile::tempdir().unwrap(), Node::bind("127.0.0.1:0").await.unwrap());
        let shard = ShardRef::new(&host, DiskShard::open(&host, directory.path(), Default::default()).unwrap());
        let (uri, pool) = (host.publish("build", &shard).unwrap(), ConnectionPool::new(&host));
        let check_connections = async {
            for _ in 0..3 {
                _ = pool.connect_shard(&uri).await;
                sleep(IDLE_PERIOD * 3 / 4).await;
                assert_eq!(pool.connections.lock().len(), 1);
            }
            sleep(2 * IDLE_PERIOD).await;
            assert!(pool.connections.lock().is_empty());
        };
        tokio::time::pause();
        tokio::select! {
            () = check_connections => {}
            never = pool.close_idle_connections() => match never {},
        }
    }
}
