//! Finds or starts a session with the successor of a host's process.

use super::{Partition, routing};
use crate::rpc::holder::HostGeneration;
use crate::rpc::session::imports;

#[cold]
pub(super) fn attempt_restoration(partition: &mut Partition, generation: HostGeneration) {
    if !partition.tables.prune_restoration(generation) {
        return;
    }
    // Only the initiator of an idle session closes it promptly.
    let successor = partition.sessions.find_live(generation.host).find(|(_, session)| {
        let is_successor = session.peer.get_credential().is_some_and(|own| own.generation.succeeds(generation));
        is_successor && session.peer.dial.is_some() && !session.link.is_suspect()
    });
    if let Some(key) = successor.map(|(key, _)| key) {
        partition.update_context(key, |context| imports::restore_imports(context, generation));
        return;
    }
    let restoration = &partition.tables.restorations.entries[&generation];
    let is_expired = restoration.credential.expiry <= partition.tables.now;
    let quota = restoration.quota.clone().unwrap_or_else(|| partition.tables.node.quota.clone());
    let dial = restoration.prepare_dial(partition.tables.now);
    match (!is_expired).then(|| routing::dial_host(partition, generation.host, &quota, dial)) {
        Some(Ok(key)) => _ = partition.update_link(key, |link| link.advance_handshake()),
        _ => partition.tables.retry_restoration(generation, |delay| delay),
    }
}
