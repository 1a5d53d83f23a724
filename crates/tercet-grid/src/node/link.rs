//! Keeps references to a node's service and objects, and fetches new ones after the node restarts.

use std::{collections::HashMap, future::pending, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use tercet::{Remote, Uri};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{
    driver::Driver,
    interface::{Peer, SERVICE_NAME, ServiceRef},
    reference::RecordedReference,
    shard::describe_shared_object,
};
use crate::plan::NodeIndex;

/// Shorter than `handoff_timeout`, whose growing retransmission intervals would be slow to find a restarted node.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(200);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_millis(500);
const OBJECTS_PER_CALL: usize = 256;

/// The current references to one node.
pub struct Link(watch::Receiver<Option<Arc<Connection>>>);

/// References to one process of a node.
pub struct Connection {
    pub peer: Peer,
    /// Long-lived objects by index.
    pub objects: HashMap<u32, Arc<RecordedReference>>,
}

impl Link {
    /// Starts a task that connects to `node` and opens its objects with `object_indexes`, as often as necessary.
    pub fn start(driver: &'static Driver, node: NodeIndex, object_indexes: Vec<u32>) -> Self {
        let (sender, receiver) = watch::channel(None);
        tokio::spawn(async move {
            if driver.process.generation > 0 {
                // Addresses depend on the run time.
                driver.wait_for_start().await;
            }
            while !sender.is_closed() {
                let address = driver.get_address(node);
                if let Ok(connection) = connect(driver, node, &object_indexes).await {
                    let peer = connection.peer.clone();
                    sender.send_replace(Some(Arc::new(connection)));
                    tokio::select! {
                        _ = peer.service.closed() => {}
                        () = wait_for_move(driver, &peer, address) => {}
                    }
                    sender.send_replace(None);
                }
                sleep(RECONNECT_DELAY).await;
            }
        });
        Self(receiver)
    }

    /// Returns the connection, unless the node is known to be unreachable.
    pub fn get_connection(&self) -> Option<Arc<Connection>> {
        self.0.borrow().clone()
    }

    pub async fn wait_for_connection(&self) -> Arc<Connection> {
        let mut receiver = self.0.clone();
        let connection = receiver.wait_for(Option::is_some).await.ok().and_then(|connection| connection.clone());
        connection.expect("the link's task runs as long as the link exists")
    }

    /// Waits until a connection has replaced the current one.
    pub async fn wait_for_reconnection(&self) {
        let mut receiver = self.0.clone();
        receiver.mark_unchanged();
        while receiver.changed().await.is_ok() && receiver.borrow().is_none() {}
    }
}

/// Returns the URI of the service of `node` at its current address.
pub fn create_service_uri(driver: &Driver, node: NodeIndex) -> Uri {
    Uri::new(&driver.plan().get_key(node), SERVICE_NAME, [driver.get_address(node).into()])
}

async fn connect(driver: &'static Driver, node: NodeIndex, object_indexes: &[u32]) -> Result<Connection> {
    let uri = create_service_uri(driver, node);
    let service: ServiceRef = timeout(CONNECT_TIMEOUT, driver.node.connect(&uri)).await??;
    let name = service.get_name().await?;
    let mut objects = HashMap::with_capacity(object_indexes.len());
    for indexes in object_indexes.chunks(OBJECTS_PER_CALL) {
        for (&index, remote) in indexes.iter().zip(service.open_objects(indexes.to_vec()).await?) {
            let object = describe_shared_object(driver, name, index);
            objects.insert(index, Arc::new(RecordedReference::acquire(driver, object, remote)));
        }
    }
    Ok(Connection { peer: Peer { name, service }, objects })
}

/// Calls `peer` periodically if the workload has faults, and returns when it is silent and has left `address`.
///
/// An idle session would learn of a restart only at its next lease renewal, or by losing a job. A node that restarts at
/// another address cannot even reset the session.
async fn wait_for_move(driver: &Driver, peer: &Peer, address: SocketAddr) {
    while !driver.plan().faults.is_empty() && driver.now() < driver.load_end() {
        // The jitter keeps the checks of a scheduler's links apart.
        sleep(HEALTH_CHECK_INTERVAL.mul_f64(rand::random_range(0.5..1.0))).await;
        let is_silent = peer.service.get_name().timeout(HEALTH_CHECK_TIMEOUT).await.is_err();
        if is_silent && driver.get_address(peer.name.identity) != address {
            return;
        }
    }
    pending().await
}
