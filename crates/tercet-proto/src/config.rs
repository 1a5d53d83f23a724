//! Settings of a node.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{ClassTable, Features};

pub(crate) const KIB: usize = 1 << 10;
pub(crate) const MIB: usize = 1 << 20;
/// The UDP payload of a jumbo frame.
pub(crate) const MAX_DATAGRAM_BYTES: usize = 8952;
pub(crate) const MAX_WORMHOLE_BYTES: usize = 64 * KIB;
const MAX_SIZE: usize = usize::MAX / 1024;
const YEAR: Duration = Duration::from_hours(365 * 24);

/// Defines [`Config`] from the default and the valid range of each setting.
macro_rules! define_config {
    (
        durations { $($(#[$duration_doc:meta])* $duration:ident = $duration_default:expr, in $duration_range:expr;)* }
        $($(#[$doc:meta])* $key:ident: $type:ty = $default:expr $(, in $range:expr)?;)*
    ) => {
        /// Timeouts and limits of a node. In TOML, a duration is a string such as `"10s"`.
        ///
        /// ```
        /// # use tercet_proto::Config;
        /// let config = Config::from_toml("max_connections = 1024")?;
        /// assert_eq!(config, Config { max_connections: 1024, ..Config::default() });
        /// # Ok::<_, Box<dyn std::error::Error>>(())
        /// ```
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct Config {
            $($(#[$duration_doc])* #[serde(with = "humantime_serde")] pub $duration: Duration,)*
            $($(#[$doc])* pub $key: $type,)*
        }

        impl Default for Config {
            fn default() -> Self {
                Self { $($duration: $duration_default,)* $($key: $default,)* }
            }
        }

        impl Config {
            /// Checks that each value is in its range.
            pub fn validate(&self) -> Result<(), ConfigError> {
                $(check_range(stringify!($duration), self.$duration, $duration_range)?;)*
                $($(check_range(stringify!($key), self.$key, $range)?;)?)*
                ClassTable::new(&self.traffic_classes).map(drop)
            }
        }
    };
}

define_config! {
    durations {
        /// Time within which a handoff or a URI lookup succeeds or fails. Default: 10 s.
        handoff_timeout = Duration::from_secs(10), in Duration::from_millis(1)..=YEAR;
        /// Time for which a certificate can be redeemed. The lower of the giver's and the host's value
        /// applies. An abandoned gift keeps its object alive this long. Default: 30 s.
        certificate_ttl = Duration::from_secs(30), in Duration::from_millis(1)..=YEAR;
        /// Longest pause or partition that a session survives. The lower of the two peers' values
        /// applies. A dead peer is detected within 7/6 of it. Default: 60 s.
        lease_duration = Duration::from_secs(60), in Duration::from_millis(100)..=YEAR;
        /// Time without progress after which a call or stream fails. Default: 30 s.
        call_timeout = Duration::from_secs(30), in Duration::from_millis(1)..=YEAR;
        /// Lifetime of a certificate's reference if its grant names none. Default: 24 h.
        gift_lifetime = Duration::from_hours(24), in Duration::from_millis(1)..=100 * YEAR;
        /// Time for which a session without references or calls is kept for reuse; at most half of
        /// the lease. Default: 10 s.
        session_linger = Duration::from_secs(10), in Duration::ZERO..=YEAR;
        /// Time for which a graceful shutdown waits for calls and streams. Default: 10 s.
        shutdown_timeout = Duration::from_secs(10), in Duration::ZERO..=YEAR;
        /// Longest time for which an idle node polls before it sleeps; 0 disables polling. The node polls only while
        /// packets follow each other so closely that this takes less CPU time than sleeping. Default: 100 µs.
        max_spin_duration = Duration::from_micros(100), in Duration::ZERO..=Duration::from_millis(10);
        /// Time after a full handshake for which two nodes resume sessions without public-key work; 0 disables
        /// resumption. The lower of the two peers' values applies. Default: 24 h.
        ticket_lifetime = Duration::from_hours(24), in Duration::ZERO..=Duration::from_hours(7 * 24);
        /// Longest time for which a stream or large payload waits for the network link, for memory, or behind earlier
        /// streams of its reference. Its progress timeout is suspended meanwhile. Default: 1 h.
        stream_queue_timeout = Duration::from_hours(1), in Duration::from_millis(1)..=YEAR;
        /// Longest time for which a reference to a persistent object waits for its host's restart; at least 3/4 of it remain
        /// when the host stops. The lower of the host's and the holder's value applies. Default: 1 h.
        restore_token_lifetime = Duration::from_hours(1), in Duration::from_millis(100)..=YEAR;
    }
    /// Most TCP connections, dialled and accepted. The node lowers it to 3/4 of the descriptor limit. Bulk data uses
    /// datagrams beyond it. Default: 16,384.
    max_connections: usize = 16_384, in 1..=MAX_SIZE;
    /// Largest encoded argument list or result. Default: 16 MiB.
    max_message_bytes: usize = 16 * MIB, in KIB..=1024 * MIB;
    /// Most references, and most result streams, that a peer holds through one session. Default: 65,536.
    max_references_per_peer: usize = 65_536, in 1..=MAX_SIZE;
    /// Most references that all peers hold, at about 600 bytes each. Default: 2,097,152.
    max_references: usize = 2_097_152, in 1..=MAX_SIZE;
    /// Most bytes of unanswered calls from one session, and the amount of unacknowledged replies
    /// at which its calls stop starting. Default: 32 MiB.
    max_buffered_bytes_per_peer: usize = 32 * MIB, in 64 * KIB..=MAX_SIZE;
    /// Most bytes of calls, replies and stream windows for all peers. Default: 1 GiB.
    max_buffered_bytes: usize = 1024 * MIB, in 64 * KIB..=MAX_SIZE;
    /// Most handlers that run at once for one session; further calls wait. Default: 4,096.
    max_concurrent_calls_per_peer: usize = 4096, in 1..=MAX_SIZE;
    /// Most sessions. Default: 131,072, with which 60,000 peers can all restart at once.
    max_sessions: usize = 131_072, in 1..=MAX_SIZE;
    /// Most sessions that one node ID opens. Default: 64.
    max_sessions_per_peer: usize = 64, in 1..=MAX_SIZE;
    /// Most handshakes that wait for the CPU; 16 times as many wait for an invitation. Default: 8,192.
    max_queued_handshakes: usize = 8192, in 1..=MAX_SIZE;
    /// Ephemeral keys that the node computes ahead, at about 250 bytes each. Each shortens one handshake by about
    /// 10 µs, so a host that expects stampedes raises it. Default: 32.
    spare_key_count: usize = 32, in 0..=MIB;
    /// Largest receive window of a stream, which bounds its bytes per round trip. Default: 16 MiB.
    max_stream_window_bytes: usize = 16 * MIB, in 64 * KIB..=MAX_SIZE;
    /// Rate of the node's network link in each direction, in Mbit/s. Even a single transfer starts at this rate, and does not
    /// exceed it; it still slows down behind a queue. Default: 0, with which the node finds the rate by filling the
    /// link's queue briefly. Set it where that queue is short, or where calls share a slow link with long transfers (`journal/decisions/streams/link-rate.md`).
    link_mbit_per_s: u32 = 0, in 0..=10_000_000;
    /// Most unacknowledged bytes that a certificate carries to the host; 0 disables the wormhole.
    /// Default: 1,024.
    max_wormhole_bytes: usize = KIB, in 0..=MAX_WORMHOLE_BYTES;
    /// Largest UDP payload. A session starts at 1,232 bytes and probes upwards. Default: 8,952.
    max_datagram_bytes: usize = MAX_DATAGRAM_BYTES, in 1232..=MAX_DATAGRAM_BYTES;
    /// Requested size of the UDP socket's buffers; the kernel may grant less. Default: 4 MiB.
    socket_buffer_bytes: usize = 4 * MIB, in KIB..=1024 * MIB;
    /// Most threads of the runtime's blocking pool that share a burst of handshakes. The node uses
    /// fewer than the process has cores, and none for 0. Default: 7.
    max_offload_threads: usize = 7, in 0..=256;
    /// Network paths that sessions use. Default: [`Paths::Auto`].
    paths: Paths = Paths::Auto;
    /// Networks that the node may dial, such as `"10.0.0.0/8"`. Default: empty, which allows every
    /// address that is not link-local, multicast, broadcast, unspecified or that of a cloud's metadata service.
    allowed_networks: Vec<IpNet> = Vec::new();
    /// Most resumption tickets kept for each role, at about 150 bytes each. Default: 131,072.
    max_tickets: usize = 131_072, in 1..=MAX_SIZE;
    /// Most partitions of a listening node, each of which serves its share of the peers on one thread at a time. The
    /// node has at most one for each worker thread of its runtime. Default: 16.
    max_partitions: usize = 16, in 1..=64;
    /// Most calls of the object loader that run at once. Default: 64.
    max_concurrent_loads: usize = 64, in 1..=MIB;
    /// Most revocations, and most evictions, that a state directory keeps, at about 130 bytes of memory each. Beyond it, the
    /// references that a dropped one could affect cannot be restored. Default: 1,048,576.
    max_logged_revocations: usize = MIB, in 1..=MAX_SIZE;
    /// Most TCP connections of one session. It opens another only for concurrent streams that move over 200 MB/s on each,
    /// and has at most one for each worker thread of either node. Default: 8.
    max_connections_per_session: usize = 8, in 1..=64;
    /// The weight of each traffic class, from 1 to 10,000. Classes share the node's CPU and link by weight. References
    /// without a class belong to `default`, whose weight is 1 unless it is listed. At most 15 other classes. Default: empty.
    traffic_classes: BTreeMap<String, u32> = BTreeMap::new();
    /// For tests and simulations: what each connection of a session must deliver in 40 ms before it opens another.
    #[doc(hidden)]
    #[serde(skip)]
    secondary_threshold_bytes: u64 = 8 << 20;
    /// For tests and simulations: the node neither offers nor uses these features, like an earlier release.
    #[doc(hidden)]
    #[serde(skip)]
    masked_features: Features = Features::empty();
}

/// The network paths that a node uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Paths {
    /// UDP for handshakes and small messages; TCP for bulk data and where UDP is blocked.
    #[default]
    Auto,
    /// TCP alone. It saves the fallback delay where UDP is known to be blocked, but costs a round
    /// trip and a connection for each active peer (`journal/decisions/transport/tcp-or-datagrams.md`).
    TcpOnly,
}

/// An invalid configuration.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ConfigError {
    /// A value is outside its range.
    #[error("invalid `{key}`: {value} is not {expected}")]
    InvalidValue {
        /// The name of the setting.
        key: &'static str,
        /// The configured value.
        value: String,
        /// The valid values.
        expected: String,
    },
    /// The text is not TOML, or has an unknown key or a value of the wrong type.
    #[error("invalid configuration: {0}")]
    Syntax(String),
    /// The file could not be read.
    #[error("cannot read {path:?}: {cause}")]
    Read {
        /// The configuration file.
        path: PathBuf,
        /// The operating system's error.
        cause: std::io::Error,
    },
}

impl Config {
    /// Reads and validates a TOML file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let describe_error =
            |cause| ConfigError::Read { path: crate::redact_secrets(&path.to_string_lossy()).into(), cause };
        Self::from_toml(&std::fs::read_to_string(path).map_err(describe_error)?)
    }

    /// Parses and validates TOML text. Absent keys have their defaults.
    pub fn from_toml(text: &str) -> Result<Self, ConfigError> {
        let config: Self =
            toml::from_str(text).map_err(|error| ConfigError::Syntax(crate::redact_secrets(&error.to_string())))?;
        config.validate().map(|()| config)
    }

    /// Returns the features that the node offers.
    pub(crate) fn get_features(&self) -> Features {
        let unsupported = if cfg!(target_os = "linux") { Features::empty() } else { Features::PACING };
        Features::all() - self.masked_features - unsupported
    }

    pub(crate) fn allows_dialing(&self, address: SocketAddr) -> bool {
        crate::dial_policy::is_allowed(&self.allowed_networks, address)
    }
}

fn check_range<T: PartialOrd + Debug>(
    key: &'static str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), ConfigError> {
    let expected = match &value {
        value if value < range.start() => format!("at least {:?}", range.start()),
        value if value > range.end() => format!("at most {:?}", range.end()),
        _ => return Ok(()),
    };
    Err(ConfigError::InvalidValue { key, value: format!("{value:?}"), expected })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_the_invalid_key() {
        for (text, key) in [
            ("max_connections = 0", "max_connections"),
            ("max_conections = 5", "max_conections"),
            ("lease_duration = 5", "lease_duration"),
        ] {
            let message = Config::from_toml(text).unwrap_err().to_string();
            assert!(message.contains(key), "{message}");
        }
    }
}
