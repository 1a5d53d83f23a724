//! Accepts a node's TCP connections.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use rustix::io::Errno;
use tercet_proto::{RecordReader, log_line, select_partition};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::connection::Connection;
use super::platform::{Listener, StreamSocket};
use super::supervisor::Supervisor;
use crate::shared::Shared;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The length of a connection's first packet, and the part of that packet which names its partition.
const ROUTING_PREFIX_BYTES: usize = RECORD_LENGTH_BYTES + 11;
const RECORD_LENGTH_BYTES: usize = 4;
/// Connections that belong to no partition yet count against no pool.
const MAX_UNROUTED_CONNECTIONS: usize = 64;
/// How long a connection may stay silent while others wait to be accepted.
const CONTENDED_ROUTING_TIMEOUT: Duration = Duration::from_millis(250);

pub(super) async fn accept_connections(supervisor: Arc<Supervisor>, listener: Box<dyn Listener>) {
    let shared = &supervisor.partitions[0];
    let routing_permits = Arc::new(Semaphore::new(MAX_UNROUTED_CONNECTIONS));
    let mut is_failing = false;
    loop {
        // A burst of dials must not delay the driver.
        shared.runtime.yielded_tasks.yield_now().await;
        match poll_fn(|context| listener.poll_accept(context)).await {
            Ok((socket, source)) => {
                is_failing = false;
                if supervisor.partitions.len() == 1 {
                    start_connection(shared, socket, source, RecordReader::default()).await;
                } else if let Ok(permit) = routing_permits.clone().acquire_owned().await {
                    shared.runtime.spawn(route_connection(supervisor.clone(), socket, source, permit));
                }
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            // The connection stays in the kernel's queue.
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    shared.write_log(|| {
                        log_line!(WARN, %error, "cannot accept connections; the descriptor limit (RLIMIT_NOFILE) may be too low");
                    });
                }
                if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) {
                    supervisor.update_partitions(|state| state.endpoint.handle_descriptor_shortage());
                }
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Passes a connection to the partition that its first packet names, or closes it.
async fn route_connection(
    supervisor: Arc<Supervisor>,
    socket: Box<dyn StreamSocket>,
    source: SocketAddr,
    permit: OwnedSemaphorePermit,
) {
    let partitions = &supervisor.partitions;
    let deadline = partitions[0].runtime.now() + partitions[0].settings.config.handoff_timeout;
    let mut prefix = Vec::new();
    loop {
        match tokio::time::timeout(CONTENDED_ROUTING_TIMEOUT, read_prefix(&*socket, &mut prefix)).await {
            Ok(Ok(())) => break,
            Err(_) if permit.semaphore().available_permits() > 0 && partitions[0].runtime.now() < deadline => {}
            _ => return,
        }
    }
    let index = select_partition(&prefix[RECORD_LENGTH_BYTES..], partitions.len()).unwrap_or(0);
    let mut reader = RecordReader::default();
    reader.prepare_buffer().extend_from_slice(&prefix);
    start_connection(&partitions[index], socket, source, reader).await;
}

async fn read_prefix(socket: &dyn StreamSocket, prefix: &mut Vec<u8>) -> io::Result<()> {
    while let missing_bytes @ 1.. = ROUTING_PREFIX_BYTES - prefix.len() {
        poll_fn(|context| socket.poll_readable(context)).await?;
        match socket.try_read(&mut prefix.limit(missing_bytes)) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Waits until the pool has room. `reader` has the bytes that were already read from `socket`.
async fn start_connection(
    shared: &Arc<Shared>,
    socket: Box<dyn StreamSocket>,
    source: SocketAddr,
    reader: RecordReader,
) {
    let admit = || {
        shared.update(|state| {
            let id = state.endpoint.accept_connection(source)?;
            Some(Connection::register(shared, state, id))
        })
    };
    loop {
        let has_room = shared.accept_ready.notified();
        match admit() {
            Some(connection) => {
                return drop(shared.runtime.spawn(connection.run(std::future::ready(Ok(socket)), reader)));
            }
            None => has_room.await,
        }
    }
}
