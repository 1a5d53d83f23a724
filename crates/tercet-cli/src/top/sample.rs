//! Readings of nodes through their administration objects.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::join_all;
use tercet::{AdministrationRef, Counters, Health, PeerStatistics, ReferenceState, Remote, Statistics};
use tokio::time::{Instant, timeout};

use crate::client::{Client, check_administration_result};
use crate::exit::{Failure, format_error};
use crate::target::Target;

/// The longest time for which one node can delay the view of a fleet.
const FLEET_SAMPLE_TIMEOUT: Duration = Duration::from_secs(3);

/// One reading of a node.
pub struct Sample {
    pub time: Instant,
    pub name: String,
    pub health: Health,
    pub statistics: Statistics,
    pub peers: Vec<PeerStatistics>,
}

impl Sample {
    /// Returns the increase of `total` in a second, or `None` in the first sample.
    pub fn compute_rate(&self, previous: Option<&Self>, total: u64, earlier_total: u64) -> Option<u64> {
        let seconds = (self.time - previous?.time).as_secs_f64();
        Some((total.saturating_sub(earlier_total) as f64 / seconds).round() as u64)
    }

    /// Returns each session with its reading in `previous`. A peer's sessions are matched in the order of their lists.
    pub fn match_sessions<'a>(&self, previous: Option<&'a Self>) -> Vec<(&PeerStatistics, Option<&'a PeerStatistics>)> {
        let mut earlier_sessions = HashMap::<_, Vec<_>>::new();
        for peer in previous.iter().flat_map(|previous| &previous.peers).rev() {
            earlier_sessions.entry(peer.node_id).or_default().push(peer);
        }
        self.peers.iter().map(|peer| (peer, earlier_sessions.get_mut(&peer.node_id).and_then(Vec::pop))).collect()
    }

    pub fn compute_counter_rate(&self, previous: Option<&Self>, get_total: fn(&Counters) -> u64) -> Option<u64> {
        self.compute_rate(previous, get_total(&self.statistics.counters), get_total(&previous?.statistics.counters))
    }
}

/// A monitored node.
pub struct Source<'a> {
    client: &'a Client,
    pub target: &'a Target,
    administration: Option<AdministrationRef>,
    pub latest: Option<Sample>,
    pub previous: Option<Sample>,
    /// Why the last update did not replace `latest`.
    pub error: Option<String>,
}

impl<'a> Source<'a> {
    pub fn new(client: &'a Client, target: &'a Target) -> Self {
        Self { client, target, administration: None, latest: None, previous: None, error: None }
    }

    /// Takes a new sample, and keeps the previous one. It connects again if the node has restarted.
    async fn update(&mut self) -> Result<()> {
        let was_connected = self.is_connected();
        match self.take_sample().await {
            Err(_) if was_connected && !self.is_connected() => self.take_sample().await,
            result => result,
        }
    }

    fn is_connected(&self) -> bool {
        self.administration.as_ref().is_some_and(|reference| !matches!(reference.state(), ReferenceState::Broken(_)))
    }

    async fn take_sample(&mut self) -> Result<()> {
        let is_connected = self.is_connected();
        let administration = match &mut self.administration {
            Some(administration) if is_connected => administration,
            slot => slot.insert(self.client.connect_to(self.target).await?.cast()),
        };
        let (name, health) = (administration.name(), administration.health());
        let results = tokio::try_join!(name, health, administration.statistics(), administration.peers());
        let (name, health, statistics, peers) = check_administration_result(results)?;
        self.previous = self.latest.replace(Sample { time: Instant::now(), name, health, statistics, peers });
        Ok(())
    }
}

/// Returns the latest and the previous sample of each node that has answered, once even if several targets name it.
pub fn list_samples<'a>(sources: &'a [Source<'_>]) -> impl Iterator<Item = (&'a Sample, Option<&'a Sample>)> {
    let mut node_ids = HashSet::new();
    let answered =
        sources.iter().filter(move |source| source.error.is_none() && node_ids.insert(source.target.get_host().0));
    answered.filter_map(|source| Some((source.latest.as_ref()?, source.previous.as_ref())))
}

/// Samples all nodes concurrently. It fails only if none has ever answered.
pub async fn update_sources(sources: &mut [Source<'_>]) -> Result<()> {
    let max_duration = if sources.len() > 1 { FLEET_SAMPLE_TIMEOUT } else { Duration::MAX };
    let updates = sources.iter_mut().map(async |source| {
        let result = match timeout(max_duration, source.update()).await {
            Ok(result) => result,
            Err(_) => Err(anyhow!("no answer within {FLEET_SAMPLE_TIMEOUT:?}").context(Failure::NotServing)),
        };
        source.error = result.as_ref().err().map(format_error);
        result
    });
    let result = join_all(updates).await.into_iter().collect::<Result<()>>();
    if sources.iter().any(|source| source.latest.is_some()) { Ok(()) } else { result }
}
