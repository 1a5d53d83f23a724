//! References to a node's service and objects. The library replaces the first after a restart, and this the others.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures_util::future::{OptionFuture, try_join_all};
use tercet::{CallError, Reconnecting, ReferenceError, ReferenceState, Remote, SessionError, Uri};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::{
    instance::get_node,
    interface::{Peer, SERVICE_NAME, ServiceRef},
    reference::RecordedReference,
};
use crate::{
    harness::{driver::Driver, object::describe_shared_object},
    plan::NodeIndex,
};

const OPEN_RETRY_DELAY: Duration = Duration::from_millis(200);
const OBJECTS_PER_CALL: usize = 256;

/// The current references to one node.
pub struct Link {
    connection: watch::Receiver<Option<Arc<Connection>>>,
    _task: AbortOnDropHandle<()>,
}

/// References to one process of a node.
pub struct Connection {
    pub peer: Peer,
    /// Long-lived objects by index.
    pub objects: HashMap<u32, Arc<RecordedReference>>,
    /// Set once the process has started to drain.
    pub has_drained: Arc<AtomicBool>,
}

impl Link {
    /// Starts a task that connects to `node` and opens its objects with `object_indexes`, as often as necessary.
    pub fn start(driver: &'static Driver, node: NodeIndex, object_indexes: Vec<u32>) -> Self {
        let (sender, connection) = watch::channel(None);
        let task = tokio::spawn(async move {
            if driver.process.generation > 0 {
                // Addresses depend on the run time.
                driver.wait_for_start().await;
            }
            let mut services =
                Reconnecting::<ServiceRef>::from_fn(get_node(), move || create_service_uri(driver, node));
            let (mut _opening, mut previous) = (None, None);
            while let Some(service) = services.next_reference().await {
                // A restored service keeps its objects.
                let is_restored = |previous: &tercet::Reference| {
                    previous.object_id() == service.object_id() && previous.state() == ReferenceState::Healthy
                };
                if previous.as_ref().is_some_and(is_restored) {
                    continue;
                }
                previous = Some(service.as_reference().clone());
                let opening = publish_connection(driver, service, object_indexes.clone(), sender.clone());
                _opening = Some(AbortOnDropHandle::new(tokio::spawn(opening)));
            }
        });
        Self { connection, _task: AbortOnDropHandle::new(task) }
    }

    /// Returns the connection, unless the node is suspect, draining or down. Calls and gifts wait for one that is restoring.
    pub fn get_connection(&self) -> Option<Arc<Connection>> {
        let connection = self.connection.borrow().clone();
        connection.filter(|connection| is_usable(&connection.peer.service.state()))
    }

    /// Waits until [`Self::get_connection`] would succeed.
    pub async fn wait_for_connection(&self) -> Arc<Connection> {
        let mut receiver = self.connection.clone();
        loop {
            let recovery = receiver.borrow_and_update().clone().map(async |connection| {
                let state = connection.peer.service.wait_for_state(is_usable).await;
                is_usable(&state).then_some(connection)
            });
            tokio::select! {
                Some(Some(connection)) = OptionFuture::from(recovery) => return connection,
                Ok(()) = receiver.changed() => {}
                else => std::future::pending().await,
            }
        }
    }

    /// Waits until a connection has replaced the current one.
    pub async fn wait_for_reconnection(&self) {
        let mut receiver = self.connection.clone();
        receiver.mark_unchanged();
        _ = receiver.changed().await;
    }
}

/// Returns the URI of the service of `node` at its current address.
pub fn create_service_uri(driver: &Driver, node: NodeIndex) -> Uri {
    Uri::new(&driver.plan().get_key(node), SERVICE_NAME, [driver.get_address(node).into()])
}

/// Opens the objects of `service`, which is idempotent, until that succeeds or `service` breaks.
async fn publish_connection(
    driver: &'static Driver,
    service: ServiceRef,
    object_indexes: Vec<u32>,
    sender: watch::Sender<Option<Arc<Connection>>>,
) {
    while is_healthy(&service.wait_for_state(is_healthy).await) {
        match open_connection(driver, service.clone(), &object_indexes).await {
            Ok(connection) => {
                let has_drained = connection.has_drained.clone();
                sender.send_replace(Some(Arc::new(connection)));
                let state = service.wait_for_state(|state| *state == ReferenceState::Draining).await;
                // A short drain can end before this task runs.
                let shutdown = ReferenceState::Broken(ReferenceError::Session(SessionError::Shutdown));
                return has_drained.store(state == ReferenceState::Draining || state == shutdown, Ordering::Relaxed);
            }
            Err(error) => driver.log(format_args!("cannot open the objects of a node: {error}")),
        }
        tokio::time::sleep(OPEN_RETRY_DELAY).await;
    }
}

async fn open_connection(
    driver: &'static Driver,
    service: ServiceRef,
    indexes: &[u32],
) -> Result<Connection, CallError> {
    let calls = indexes.chunks(OBJECTS_PER_CALL).map(|indexes| service.open_objects(indexes.to_vec()));
    let (name, remotes) = tokio::try_join!(service.get_name(), try_join_all(calls))?;
    let acquire_object = |(&index, remote)| {
        (index, Arc::new(RecordedReference::acquire(driver, describe_shared_object(driver, name, index), remote)))
    };
    let objects = indexes.iter().zip(remotes.into_iter().flatten()).map(acquire_object).collect();
    Ok(Connection { peer: Peer { name, service }, objects, has_drained: Arc::default() })
}

fn is_usable(state: &ReferenceState) -> bool {
    matches!(state, ReferenceState::Healthy | ReferenceState::Restoring)
}

fn is_healthy(state: &ReferenceState) -> bool {
    *state == ReferenceState::Healthy
}
