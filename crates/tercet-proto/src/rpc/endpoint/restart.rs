//! The driver's operations for a planned restart. `docs/protocol.md` has its steps.

use std::time::Duration;

use super::Endpoint;
use crate::io::SessionKey;
use crate::rpc::holder::HolderTimer;
use crate::rpc::holder::operations::restorations;
use crate::rpc::lifecycle::{AwaitedWork, RestartStage, Suspension};
use crate::rpc::node::Target;
use crate::rpc::persistence::Origin;
use crate::time::Timer;
use crate::*;

/// How long lookups wait for a successor to publish a name of its predecessor.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(2);

/// Planned restarts. A node with several partitions calls these on each, except where they say otherwise.
impl Endpoint {
    /// Starts a restart. The node serves as before, and tells only the holders of earlier releases, as in a drain. It awaits
    /// the incoming and outgoing calls that are under way.
    pub fn prepare_restart(&mut self) {
        if self.0.tables.restart.is_started() {
            return;
        }
        self.0.tables.restart.stage = Some(Box::new(RestartStage::Preparing(self.0.list_unfinished_calls())));
        for key in self.0.sessions.list_keys() {
            self.0
                .with_session(key, |session| session.context.is_draining_for_restart().then(|| session.start_drain()));
        }
    }

    /// Makes a restart that is being prepared await the streams that are open now, such as the results of its awaited calls.
    pub fn await_open_streams(&mut self) {
        let streams = self.0.iterate_remote_sessions().flat_map(|session| session.streams.iter());
        let streams = streams.map(|(id, _)| AwaitedWork::Stream(id)).collect();
        if let Some(RestartStage::Preparing(work)) = self.0.tables.restart.stage.as_deref_mut() {
            *work = streams;
        }
    }

    /// Whether a call of [`Endpoint::prepare_restart`], or a stream of [`Endpoint::await_open_streams`], is under way.
    pub fn has_awaited_work(&self) -> bool {
        let Some(RestartStage::Preparing(work)) = self.0.tables.restart.stage.as_deref() else { return false };
        // The last entries tend to end last.
        work.iter().rev().any(|work| self.0.is_under_way(work))
    }

    /// Asks the holders to withhold their calls for the successor, and defers first messages. Unless a successor is sure to get
    /// the record, givers send placeholders, and their earlier certificates are still redeemed.
    pub fn suspend_holders(&mut self, has_record: bool) {
        self.prepare_restart();
        self.0.run_tasks();
        let (now, restart) = (self.0.tables.now, &mut self.0.tables.restart);
        if let Some(stage @ RestartStage::Preparing(_)) = restart.stage.as_deref_mut() {
            restart.attempt_count += 1;
            *stage =
                RestartStage::Suspending(Suspension { attempt: restart.attempt_count, has_record, started_at: now });
            self.0.update_all_sessions(|session| session.exports.announce_restart(&mut session.context));
        }
    }

    /// Lets the holders continue, unless the node has stopped. Those of earlier releases still expect a shutdown.
    pub fn cancel_restart(&mut self) {
        let restart = &mut self.0.tables.restart;
        let (was_suspending, is_stopped) = (restart.get_suspension().is_some(), restart.is_stopped());
        restart.stage.take_if(|_| !is_stopped);
        if was_suspending {
            self.0.update_all_sessions(|session| session.exports.cancel_restart(&mut session.context));
        }
    }

    /// Whether a restart has started, and the node has not stopped yet.
    #[inline]
    pub fn is_restarting(&self) -> bool {
        self.0.tables.restart.is_started() && !self.0.tables.restart.is_stopped()
    }

    /// Like [`RestartProgress::is_suspended`], but returns at the first session that is not. False until
    /// [`Endpoint::poll_event`] is drained.
    pub fn is_suspended(&self) -> bool {
        !self.0.is_pending()
            && self.0.transport.responder.queued_count() == 0
            && self.0.iterate_remote_sessions().all(|session| self.0.measure_restart(session).is_suspended())
            && self.0.list_undelivered_calls().next().is_none()
            && self.0.count_unopened_references() == 0
    }

    /// Returns what [`Endpoint::stop_for_restart`] would interrupt now. The cost is linear in the hosted references.
    pub fn get_restart_progress(&self) -> RestartProgress {
        RestartProgress {
            unopened_reference_count: self.0.count_unopened_references(),
            undelivered_call_count: self.0.list_undelivered_calls().count(),
            handshake_count: self.0.transport.responder.queued_count(),
            ..self.0.iterate_remote_sessions().map(|session| self.0.measure_restart(session)).sum()
        }
    }

    /// Counts the byte streams and large messages in transfer to or from other nodes.
    pub fn count_open_streams(&self) -> usize {
        self.0.iterate_remote_sessions().map(|session| session.streams.len()).sum()
    }

    /// Replaces [`Endpoint::close`] for all of a node's `partitions` at once, so that none consumes a certificate or starts
    /// a call after the record. Send their remaining packets, but read none: those are for the successor.
    ///
    /// `system_time` is a reading of a clock that the successor shares, and that never stops or goes back.
    ///
    /// # Panics
    ///
    /// Panics unless `partitions` has each partition of the node.
    pub fn stop_for_restart(partitions: &mut [&mut Self], system_time: Duration) -> HandoverRecord {
        let (node, partition_count) =
            (partitions[0].0.tables.node.clone(), partitions[0].0.tables.outbox.partition_count);
        assert_eq!(
            partitions.len(),
            usize::from(partition_count),
            "`partitions` must have all of the node's partitions"
        );
        let clock = partitions.iter().map(|endpoint| endpoint.0.tables.now).fold(Time::ZERO, Time::max);
        let mut issuers = node.inheritance.take_issuers(clock);
        for Self(partition) in partitions.iter_mut() {
            partition.release_remote_references();
            for key in partition.sessions.list_keys() {
                let entry =
                    partition.with_session(key, |session| session.exports.create_issuer_entry(&session.context));
                issuers.extend(entry.flatten());
            }
        }
        let publications = node.publications.list_secrets();
        let tickets = partitions[0].0.transport.handshakes.node.take_tickets(clock);
        for endpoint in partitions {
            (endpoint.0.tables.phase, endpoint.0.tables.restart.stage) =
                (Phase::Closed, Some(RestartStage::Stopped.into()));
            // No frame may follow the record. A refusal would tell its peer that no call runs, but the successor may run it.
            for key in endpoint.0.sessions.list_keys().into_iter().filter(|&key| key != SessionKey::LOOPBACK) {
                endpoint.0.update_session(key, |session| session.close_for_restart());
            }
            endpoint.close();
        }
        let origin = node.stored_state.get().map(|state| state.get_origin());
        let features = Features::all().bits().into();
        HandoverRecord { clock, system_time, partition_count, origin, features, issuers, publications, tickets }
    }

    /// Lets all partitions accept the predecessor's certificates and tickets. Call it on one partition, after
    /// [`Endpoint::set_stored_state`] and before the first packet or publication. The clock must [continue](HandoverRecord::continue_clock).
    pub fn inherit(&mut self, record: HandoverRecord) -> Result<(), HandoverError> {
        let tables = &mut self.0.tables;
        // Any process in between could have consumed a certificate or a ticket.
        let expected = record.origin.map(|origin| Origin { generation: origin.generation.saturating_add(1), ..origin });
        if expected.is_none() || tables.node.stored_state.get().map(|state| state.get_origin()) != expected {
            return Err(HandoverError::NotFromPredecessor);
        } else if record.features & !u64::from(Features::all().bits()) != 0 {
            return Err(HandoverError::LaterRelease);
        } else if tables.now < record.clock {
            return Err(HandoverError::ClockBehind);
        }
        if record.issuers.iter().any(|issuer| !issuer.exports.is_empty()) {
            tables.restart.inherited_expiry = record.clock + tables.config.certificate_ttl;
            // This wakes a drain.
            tables.holder_timers.arm(&mut Timer::default(), HolderTimer::Inheritance, tables.restart.inherited_expiry);
        }
        tables.node.inheritance.insert_issuers(record.issuers);
        restorations::purge_inheritance(tables);
        let deadline = tables.now + PUBLICATION_TIMEOUT.min(tables.config.handoff_timeout / 2);
        for secret in record.publications {
            _ = tables.node.publications.insert(secret, Target::Awaited { deadline, lookups: Vec::new() });
        }
        restorations::expire_publications_at(tables, deadline);
        self.0.transport.handshakes.insert_tickets(record.tickets);
        Ok(())
    }
}
