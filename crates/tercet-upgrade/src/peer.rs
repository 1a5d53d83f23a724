//! The object that each node publishes.
#![allow(missing_docs, reason = "the methods of a test object")]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tercet::{Certificate, Context};

use crate::giver::{Giver, Scenario};
use crate::log::{LogRef, LogServer};
use crate::recipient::Action;

#[tercet::interface(concurrent)]
pub trait Peer {
    /// As a host: returns a new, empty log.
    async fn create_log(&self, context: Context) -> LogRef;
    /// As a host: returns the number of logs that are not released.
    async fn count_logs(&self) -> u64;
    /// Returns the numbers of open sessions and of resumed handshakes.
    async fn count_sessions(&self, context: Context) -> (usize, u64);
    /// As a giver: runs `scenario` with the nodes of two URIs.
    async fn give(&self, context: Context, scenario: Scenario, recipient: String, host: String) -> Result<(), String>;
    /// As a recipient: performs `action` on each log.
    async fn receive(&self, context: Context, action: Action, logs: Vec<LogRef>) -> Result<(), String>;
    /// As a recipient: redeems an explicit certificate, and returns the reference.
    async fn redeem(&self, context: Context, certificate: Certificate) -> LogRef;
}

#[derive(Default)]
pub struct PeerServer {
    log_count: Arc<AtomicU64>,
}

impl Peer for PeerServer {
    async fn create_log(&self, context: Context) -> LogRef {
        LogRef::new(context.node(), LogServer::new(self.log_count.clone()))
    }

    async fn count_logs(&self) -> u64 {
        self.log_count.load(Ordering::Relaxed)
    }

    async fn count_sessions(&self, context: Context) -> (usize, u64) {
        (context.node().peers().len(), context.node().statistics().counters.handshakes_resumed)
    }

    async fn give(&self, context: Context, scenario: Scenario, recipient: String, host: String) -> Result<(), String> {
        let run = async { Giver::connect(context.node(), &recipient, &host).await?.run(scenario).await };
        run.await.map_err(|error| format!("{scenario:?} at the giver: {error:#}"))
    }

    async fn receive(&self, context: Context, action: Action, logs: Vec<LogRef>) -> Result<(), String> {
        let runs = logs.iter().map(|log| action.perform(context.node(), log));
        let result = futures_util::future::try_join_all(runs).await;
        result.map(drop).map_err(|error| format!("at the recipient: {error:#}"))
    }

    async fn redeem(&self, context: Context, certificate: Certificate) -> LogRef {
        context.node().redeem(certificate)
    }
}
