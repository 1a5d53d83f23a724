//! The `[[link]]` table.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ScaleName, Target};

/// A full-duplex link that each node of `target`, or each rack of them, has to itself throughout the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub target: Target,
    /// The share of `target` that is drawn.
    #[serde(default = "super::get_one")]
    pub share: f64,
    /// The nodes form racks of this size, and the table describes each rack's uplink.
    pub group_size: Option<u32>,
    pub mbit_per_s: f64,
    /// A packet that would wait longer is dropped.
    pub queue_ms: f64,
    /// In each direction.
    #[serde(default)]
    pub delay_ms: f64,
    #[serde(default = "Link::get_default_mtu")]
    pub mtu: u16,
    /// Another tool imposes this rate on each machine of the nodes; the report uses it to compute limits.
    #[serde(default)]
    pub external: bool,
    /// The only scale at which the table applies.
    pub scale: Option<ScaleName>,
}

impl Link {
    /// Returns the rate of each direction.
    pub fn get_bytes_per_s(&self) -> f64 {
        self.mbit_per_s * 1e6 / 8.0
    }

    pub fn get_delay(&self) -> Duration {
        Duration::from_secs_f64(self.delay_ms / 1e3)
    }

    fn get_default_mtu() -> u16 {
        1500
    }
}
