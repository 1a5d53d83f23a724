//! Readings of nodes through their administration objects.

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
    /// Why the last update of a fleet did not replace `latest`.
    pub error: Option<String>,
}

impl<'a> Source<'a> {
    pub fn new(client: &'a Client, target: &'a Target) -> Self {
        Self { client, target, administration: None, latest: None, previous: None, error: None }
    }

    /// Returns a new sample and the previous one. It connects again if the reference has broken.
    pub async fn update(&mut self) -> Result<(&Sample, Option<&Sample>)> {
        let administration = match &mut self.administration {
            Some(administration) if !matches!(administration.state(), ReferenceState::Broken(_)) => administration,
            slot => slot.insert(self.client.connect_to(self.target).await?.cast()),
        };
        let (name, health) = (administration.name(), administration.health());
        let results = tokio::try_join!(name, health, administration.statistics(), administration.peers());
        let (name, health, statistics, peers) = check_administration_result(results)?;
        self.previous = self.latest.take();
        let sample = self.latest.insert(Sample { time: Instant::now(), name, health, statistics, peers });
        Ok((sample, self.previous.as_ref()))
    }
}

/// Samples all nodes concurrently. It fails only if none has ever answered.
pub async fn update_fleet(sources: &mut [Source<'_>]) -> Result<()> {
    let updates = sources.iter_mut().map(async |source| {
        let result = match timeout(FLEET_SAMPLE_TIMEOUT, source.update()).await {
            Ok(result) => result.map(drop),
            Err(_) => Err(anyhow!("no answer within {FLEET_SAMPLE_TIMEOUT:?}").context(Failure::NotServing)),
        };
        source.error = result.as_ref().err().map(format_error);
        result
    });
    let result = join_all(updates).await.into_iter().collect::<Result<()>>();
    if sources.iter().any(|source| source.latest.is_some()) { Ok(()) } else { result }
}
