//! Finds or starts a session with the successor of a host's process.

use super::{Partition, routing};
use crate::rpc::holder::operations::restorations;
use crate::rpc::holder::{Dial, HostGeneration, Origin};
use crate::rpc::session::imports;

#[cold]
pub(super) fn attempt_restoration(partition: &mut Partition, generation: HostGeneration) {
    if let Some(restoration) = partition.tables.restorations.entries.get_mut(&generation) {
        restoration.is_postponed = false;
        let is_suspect = |key| partition.sessions.get(key).is_some_and(|session| session.link.is_suspect_host());
        restoration.suspect_sessions.retain(|&(key, _)| is_suspect(key));
    }
    if !restorations::prune_restoration(&mut partition.tables, generation) {
        return;
    }
    // Only the initiator of an idle session closes it promptly.
    let successor = partition.sessions.find_live(generation.host).find(|(_, session)| {
        let has_accepted =
            |dial: &Dial| dial.origin == Origin::Restoration(generation) && session.peer.info().is_some();
        let is_successor = session.peer.get_credential().is_some_and(|own| own.generation.succeeds(generation));
        session.peer.dial.as_ref().is_some_and(|dial| is_successor || has_accepted(dial)) && !session.link.is_suspect()
    });
    if let Some(key) = successor.map(|(key, _)| key) {
        partition.update_context(key, |context| imports::restore_imports(context, generation));
        return;
    }
    let restoration = &partition.tables.restorations.entries[&generation];
    // One session serves all generations. The latest one's credential admits it only at a successor of all.
    let may_dial = partition.tables.now < restoration.get_deadline()
        && !partition.tables.restorations.has_later_generation(generation);
    let quota = restoration.quota.clone().unwrap_or_else(|| partition.tables.node.quota.clone());
    // A host that is only slow must get no handshake.
    let silent_address = restoration
        .suspect_sessions
        .first()
        .filter(|_| restoration.is_speculative())
        .and_then(|own| own.1.map(Box::new));
    let outage = restoration.describe_outage();
    let dial = restoration.prepare_dial(partition.tables.now);
    match may_dial.then(|| routing::dial_host(partition, generation.host, &quota, dial)) {
        Some(Ok(key)) => {
            partition.tables.restorations.entries.entry(generation).and_modify(|own| own.handshake = Some(key));
            _ = partition.update_link(key, |link| {
                link.update_initiator(|initiator, context| {
                    initiator.candidates.excluded_address = silent_address;
                    initiator.expect_successor(context, outage);
                })
            })
        }
        _ => restorations::retry_restoration(&mut partition.tables, generation, false, |delay| delay),
    }
}
