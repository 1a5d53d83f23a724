//! Sans-IO state machines of the Tercet protocol. Applications use the `tercet` crate instead.
//!
//! An [`Endpoint`] is one partition of a node. It owns no socket, clock or source of randomness: a driver feeds it
//! time and packets, and polls it for events and packets. It has two layers:
//!
//! - `link` turns datagrams and TCP connections into authenticated sessions with reliable,
//!   ordered channels.
//! - `rpc` turns those channels into references, calls, handoffs and streams.

#![forbid(unsafe_code)]

mod address;
mod config;
mod crypto;
mod deficit;
mod dial_policy;
mod error;
mod features;
mod handshake;
mod identity;
mod input_lag;
mod io;
mod lazy;
mod lazy_box;
mod link;
mod log;
mod memory;
mod packet;
mod pool;
mod prefetch;
mod record;
mod rpc;
mod small_map;
mod statistics;
mod stream;
mod text;
mod time;
mod timers;
mod timings;
mod traffic_class;
mod transfer;
mod uri;
mod wire;

pub use address::Address;
pub use config::{Config, ConfigError, Paths};
pub use crypto::Entropy;
pub use error::*;
pub use features::Features;
pub use handshake::{HandshakeJob, HandshakeOutput, Introduction, PeerFilter, is_first_message};
pub use identity::{NodeId, NodeKey, ObjectId};
pub use io::*;
pub use lazy::RacyLazy;
pub use log::*;
pub use record::{Record, RecordReader};
pub use rpc::*;
pub use statistics::{ClassStatistics, ClassStatisticsMap, Counters, MAX_NAME_BYTES, PeerStatistics, Statistics};
pub use text::{ParseError, redact_secrets};
pub use time::Time;
pub use timings::{Operation, TimingPhase, TimingSum, TimingTotals, Timings};
pub use traffic_class::{ClassId, ClassSet, ClassTable, MAX_CLASSES, WeightedShares};
pub use uri::Uri;

/// The protocol version of this release. A handshake with a node that lacks it fails with `VersionMismatch`.
pub const PROTOCOL_VERSION: u8 = 5;
