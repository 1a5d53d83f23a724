//! Measures how long a fresh object outlives its last reference.

use std::{collections::HashMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::summary::Summary;
use crate::{measure::ObjectEvent, plan::NodeIndex};

/// What some processes know about one fresh object. Times are run times.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ObjectLife {
    /// The last release, death of a holder, or abandonment.
    release_ms: u64,
    /// `u64::MAX` if the host finished without dropping the object; `None` if the host was killed first.
    drop_ms: Option<u64>,
    /// A process still held a reference when it finished.
    is_held: bool,
}

impl ObjectLife {
    pub fn merge(&mut self, other: Self) {
        self.release_ms = self.release_ms.max(other.release_ms);
        self.drop_ms = self.drop_ms.max(other.drop_ms);
        self.is_held |= other.is_held;
    }
}

/// The fresh objects that one process hosts or holds, by host and ID.
#[derive(Default)]
pub struct Holdings(HashMap<(NodeIndex, u64), Holding>);

#[derive(Default)]
struct Holding {
    reference_count: i64,
    is_hosted: bool,
}

impl Holdings {
    pub fn apply_event(&mut self, summary: &mut Summary, key: (NodeIndex, u64), event: ObjectEvent, time: Duration) {
        let (holding, life) = (self.0.entry(key).or_default(), summary.objects.entry(key).or_default());
        let time_ms = time.as_millis() as u64;
        match event {
            ObjectEvent::Created => holding.is_hosted = true,
            ObjectEvent::Held => holding.reference_count += 1,
            ObjectEvent::Released => holding.reference_count -= 1,
            ObjectEvent::Dropped => (holding.is_hosted, life.drop_ms) = (false, Some(time_ms)),
        }
        if event != ObjectEvent::Dropped {
            life.release_ms = life.release_ms.max(time_ms);
        }
    }

    /// Accounts for what the process still had when it was killed at `kill_time`, or finished.
    pub fn end_process(self, summary: &mut Summary, kill_time: Option<Duration>) {
        for (key, Holding { reference_count, is_hosted }) in self.0 {
            let life = summary.objects.entry(key).or_default();
            match kill_time {
                Some(time) if reference_count > 0 => life.release_ms = life.release_ms.max(time.as_millis() as u64),
                Some(_) => {}
                None => {
                    life.is_held |= reference_count > 0;
                    life.drop_ms = life.drop_ms.max(is_hosted.then_some(u64::MAX));
                }
            }
        }
    }
}

/// Returns the longest time in seconds from the last release of an object until it was dropped.
pub fn measure_reclaim(summary: &Summary) -> Option<f64> {
    let measure_seconds = |life: &ObjectLife| match life.drop_ms? {
        u64::MAX => Some(f64::INFINITY),
        drop_ms => Some(drop_ms.saturating_sub(life.release_ms) as f64 / 1e3),
    };
    summary.objects.values().filter(|life| !life.is_held).filter_map(measure_seconds).reduce(f64::max)
}
