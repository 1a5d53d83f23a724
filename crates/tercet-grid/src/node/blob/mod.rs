//! The stampedes with `read_mode = "blob"`: their shards host generated content, which the recipients fetch.

mod storage;

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::Rng;
use tercet_blob::{BlobConfig, BlobRef, BlobStatistics, Blobs, Misbehavior};

use self::storage::GeneratedStorage;
use super::instance::get_node;
use crate::{
    harness::{driver::Driver, message::TransferOutcome},
    measure::{Phase, PhaseRecorder},
    plan::{Plan, Role},
    workload::{Behavior, ReadMode},
};

/// The counters of a killed process lack at most this period.
const RECORD_INTERVAL: Duration = Duration::from_millis(250);

static BLOBS: OnceLock<Vec<StampedeBlob>> = OnceLock::new();

/// One content that this node hosts or fetches.
pub struct StampedeBlob {
    driver: &'static Driver,
    /// The indexes of the stampedes in which this node does so.
    stampedes: Vec<u32>,
    seed: u64,
    length: u64,
    /// Each content has its own, so that the counters of concurrent stampedes stay apart.
    blobs: Blobs,
    /// `None` on a recipient.
    pub hosted: Option<BlobRef>,
    recorded_statistics: Mutex<BlobStatistics>,
}

/// Prepares the blobs of this node's stampedes. A shard hashes and hosts them.
pub async fn start_blobs(driver: &'static Driver) -> Result<()> {
    let mut blobs = Vec::<StampedeBlob>::new();
    for (stampede, index) in driver.plan().stampedes.iter().zip(0..) {
        let is_involved = || stampede.shard == driver.index() || stampede.recipients.contains(&driver.index());
        if stampede.spec.read_mode == ReadMode::Blob && is_involved() {
            let seed = derive_seed(driver.plan(), index);
            match blobs.iter_mut().find(|blob| blob.seed == seed) {
                Some(blob) => blob.stampedes.push(index),
                None => blobs.push(StampedeBlob::create(driver, index).await?),
            }
        }
    }
    for blob in BLOBS.get_or_init(|| blobs) {
        tokio::spawn(async move {
            driver.wait_for_start().await;
            loop {
                driver.sleep_for(RECORD_INTERVAL).await;
                blob.record_bytes();
            }
        });
    }
    Ok(())
}

/// Returns the blob of the stampede with the index `stampede`, if it has one and this node takes part.
pub fn find_blob(stampede: u32) -> Option<&'static StampedeBlob> {
    BLOBS.get()?.iter().find(|blob| blob.stampedes.contains(&stampede))
}

/// Records the bytes that the counters of all blobs have gained.
pub fn record_blob_bytes() {
    BLOBS.get().into_iter().flatten().for_each(StampedeBlob::record_bytes);
}

impl StampedeBlob {
    async fn create(driver: &'static Driver, stampede: u32) -> Result<Self> {
        let length = driver.plan().stampedes[stampede as usize].spec.get_blob_length().context("it has no blob")?;
        let (seed, blobs) = (derive_seed(driver.plan(), stampede), Blobs::new(get_node(), create_config(driver)?));
        let hosted = match driver.role() {
            Role::Shard => {
                Some(blobs.host_storage(Arc::new(GeneratedStorage::create_complete(seed, length)), length).await?)
            }
            _ => None,
        };
        Ok(Self {
            driver,
            stampedes: vec![stampede],
            seed,
            length,
            blobs,
            hosted,
            recorded_statistics: Mutex::default(),
        })
    }

    /// Fetches `reference`, and compares every byte with the content. This node then serves it to other recipients.
    pub async fn fetch_content(&self, reference: &BlobRef) -> TransferOutcome {
        let storage = Arc::new(GeneratedStorage::create_empty(self.seed, self.length));
        let mut fetch = self.blobs.fetch(reference);
        if let Some(recorder) = PhaseRecorder::get_current() {
            fetch = fetch.on_progress(move |progress| {
                recorder.record_chunk(Phase::Reader, Instant::now(), progress.verified_bytes, progress.length);
            });
        }
        let result = fetch.write_to(storage.clone()).await;
        storage.check_fetch(result.map(drop).map_err(|error| error.to_string()))
    }

    /// Attributes the new bytes to the stampede that started last.
    fn record_bytes(&self) {
        let current = self.blobs.statistics();
        let previous = std::mem::replace(&mut *self.recorded_statistics.lock(), current);
        if current == previous {
            return;
        }
        let get_start = |&index: &u32| self.driver.plan().stampedes[index as usize].start;
        let started = self.stampedes.iter().copied().filter(|index| get_start(index) <= self.driver.now());
        let stampede = started.max_by_key(get_start).unwrap_or(self.stampedes[0]);
        let foreign_rack_bytes = current.received_bytes_by_shared_depth[0] - previous.received_bytes_by_shared_depth[0];
        self.driver.meter().record_blob_bytes(stampede, current.sent_bytes - previous.sent_bytes, foreign_rack_bytes);
    }
}

fn derive_seed(plan: &Plan, stampede: u32) -> u64 {
    match &plan.stampedes[stampede as usize].spec.blob {
        Some(label) => plan.create_rng(&format!("blob {label}"), 0).random(),
        None => plan.create_rng("blob", stampede.into()).random(),
    }
}

fn create_config(driver: &Driver) -> Result<BlobConfig> {
    let path = driver.plan().list_location_components(driver.index()).join("/");
    let location = if path.is_empty() { Default::default() } else { path.parse()? };
    let misbehavior = match driver.plan().get_behavior(driver.index()).map(|spec| spec.behavior) {
        Some(Behavior::CorruptRanges) => Some(Misbehavior::CorruptRanges),
        Some(Behavior::ServeNothing) => Some(Misbehavior::ServeNothing),
        _ => None,
    };
    Ok(BlobConfig { location, misbehavior, ..BlobConfig::default() })
}
