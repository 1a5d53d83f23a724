//! Accepts a node's TCP connections.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;

use super::connection::Connection;
use super::platform::Listener;
use super::supervisor::Supervisor;
use crate::shared::Shared;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The bulk data that takes as long as setting up a connection.
const ACCEPT_COST_BYTES: usize = 48 * 1024;

pub(super) async fn accept_connections(supervisor: Arc<Supervisor>, listener: Box<dyn Listener>) {
    let shared = &supervisor.partitions()[0];
    let mut budget = shared.bulk_gate.create_budget();
    let mut is_failing = false;
    loop {
        budget.acquire().await;
        match poll_fn(|context| listener.poll_accept(context)).await {
            Ok((socket, source)) => {
                is_failing = false;
                budget.record_operation(ACCEPT_COST_BYTES);
                let connection = admit_connection(shared, source).await;
                shared.spawn(connection.run(std::future::ready(Ok(socket))));
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            // The connection stays in the kernel's queue.
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!(%error, "cannot accept connections; the descriptor limit (RLIMIT_NOFILE) may be too low");
                }
                if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) {
                    supervisor.update_partitions(|state| state.endpoint.handle_descriptor_shortage());
                }
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Waits until the pool has room.
async fn admit_connection(shared: &Arc<Shared>, source: SocketAddr) -> Connection {
    loop {
        let connection = shared.update(|state| {
            let id = state.endpoint.accept_connection(source)?;
            Some(Connection::register(shared, state, id))
        });
        match connection {
            Some(connection) => return connection,
            None => shared.accept_ready.notified().await,
        }
    }
}
