//! The parameters that a seed fixes before the run starts.

use std::time::Duration;

use tercet_proto::{Config, NodeId, NodeKey, Paths};

use crate::content::KIB;
use crate::random::Random;

/// The faults of a run, which determine the outcomes that it may have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Profile {
    /// No fault. Every operation must succeed, unless the program itself made it fail.
    FaultFree,
    /// Light loss, duplication, reordering, replay, corruption, blocked UDP, TCP resets and tiny connection pools.
    /// The outcomes are as in `FaultFree`.
    MaskedFaults,
    /// One crash, or one pause or partition that is shorter than the lease. No confirmed reference may break,
    /// unless its host crashed, and calls on confirmed references between the other nodes must succeed.
    SingleFault,
    /// Like `SingleFault`, with queues of slow calls whose replies exceed `max_buffered_bytes_per_peer`.
    LargeReplies,
    /// Every fault. Any operation may fail, with an honest outcome.
    AllFaults,
    /// Every fault, and limits that the program exceeds.
    TinyLimits,
}

impl Profile {
    pub fn has_all_faults(self) -> bool {
        matches!(self, Self::AllFaults | Self::TinyLimits)
    }

    pub fn has_single_fault(self) -> bool {
        matches!(self, Self::SingleFault | Self::LargeReplies)
    }

    pub fn has_masked_faults(self) -> bool {
        self == Self::MaskedFaults || self.has_all_faults()
    }
}

#[derive(Debug)]
pub struct Scenario {
    pub profile: Profile,
    pub nodes: Vec<NodeSettings>,
    pub network: NetworkSettings,
    pub program: ProgramSettings,
    pub max_faults: usize,
    /// The probability of a fault after each step, so that faults coincide with activity.
    pub fault_probability: f64,
}

impl Scenario {
    pub fn generate(random: &mut Random) -> Self {
        use Profile::*;
        let profile = random.choose_item([
            FaultFree,
            MaskedFaults,
            SingleFault,
            LargeReplies,
            AllFaults,
            AllFaults,
            AllFaults,
            TinyLimits,
        ]);
        let mut config = Config::default();
        if profile.has_all_faults() && random.draw_bool(0.5) {
            config.handoff_timeout = Duration::from_millis(random.choose_item([250, 1_000, 10_000, 40_000]));
            config.certificate_ttl = Duration::from_secs(random.choose_item([1, 5, 30]));
            config.lease_duration = Duration::from_secs(random.choose_item([2, 10, 60]));
            config.call_timeout = Duration::from_secs(random.choose_item([5, 30, 90]));
        }
        config.paths = if random.draw_bool(0.2) { Paths::TcpOnly } else { Paths::Auto };
        let node_count = random.choose_item([2, 3, 3, 3, 4, 4, 5]);
        let mut scenario = Self {
            profile,
            nodes: (0..node_count).map(|node| NodeSettings::generate(random, profile, node, config.clone())).collect(),
            network: NetworkSettings::generate(random, profile, &config),
            program: ProgramSettings::generate(random, profile, &config),
            max_faults: match profile {
                FaultFree => 0,
                SingleFault | LargeReplies => 1,
                _ => random.draw_integer(1..=8),
            },
            fault_probability: random.choose_item([0.005, 0.015, 0.04]),
        };
        if profile == LargeReplies {
            scenario.nodes.iter_mut().for_each(|node| node.config.max_buffered_bytes_per_peer = 128 * KIB);
            let program = &mut scenario.program;
            (program.large_reply, program.slow_handler, program.concurrent_handler) = (0.8, 0.75, 0.0);
            (program.large_message, program.stream, program.flood) = (0.0, 0.0, 0.0);
        }
        if profile == TinyLimits && random.draw_bool(0.5) {
            scenario.fill_memory(random);
        }
        scenario
    }

    /// Makes large payloads frequent, and lets each node hold only a few.
    fn fill_memory(&mut self, random: &mut Random) {
        self.program.large_message = 0.5;
        self.program.large_message_factor = random.choose_item([1, 3]);
        for node in &mut self.nodes {
            node.config.max_message_bytes = Config::default().max_message_bytes;
            node.config.max_buffered_bytes =
                random.draw_integer(192 * KIB..=384 * KIB) * self.program.large_message_factor;
        }
    }

    pub fn find_node(&self, id: NodeId) -> Option<usize> {
        self.nodes.iter().position(|node| node.key.id() == id)
    }

    /// Returns a configuration whose timeouts no node exceeds.
    pub fn timeouts(&self) -> &Config {
        &self.nodes[0].config
    }

    /// Returns the true time in which every clock advances by at least `duration`.
    pub fn scale_to_slowest_clock(&self, duration: Duration) -> Duration {
        duration * 100 / self.nodes.iter().fold(100, |slowest, node| node.clock_percent.min(slowest))
    }

    /// Returns the true time in which no clock advances by more than `duration`.
    pub fn scale_to_fastest_clock(&self, duration: Duration) -> Duration {
        duration * 100 / self.nodes.iter().fold(100, |fastest, node| node.clock_percent.max(fastest))
    }

    pub fn has_similar_clock_rates(&self) -> bool {
        self.nodes.iter().all(|node| node.clock_percent.abs_diff(100) <= 5)
    }

    /// Converts a duration on any node's clock to an upper bound in milliseconds of true time.
    pub fn to_bound_ms(&self, duration: Duration) -> u32 {
        self.scale_to_slowest_clock(duration).as_millis() as u32 + 1
    }
}

#[derive(Debug)]
pub struct NodeSettings {
    pub key: NodeKey,
    pub config: Config,
    /// The rate of the node's clock, relative to true time.
    pub clock_percent: u32,
    pub partition_count: usize,
    pub is_dialable: bool,
    pub is_udp_blocked: bool,
    pub has_host_name: bool,
}

impl NodeSettings {
    fn generate(random: &mut Random, profile: Profile, node: usize, mut config: Config) -> Self {
        config.max_wormhole_bytes = random.choose_item([0, KIB, KIB, KIB, 16 * KIB]);
        config.max_datagram_bytes = random.choose_item([1232, 1400, 8952, 8952]);
        config.session_linger = Duration::from_millis(random.choose_item([0, 100, 10_000, 10_000, 10_000]));
        config.ticket_lifetime = Duration::from_secs(random.choose_item([0, 20, 86_400, 86_400, 86_400]));
        config.max_tickets = random.choose_item([1, config.max_tickets, config.max_tickets]);
        if random.draw_bool(0.03) {
            config.paths = Paths::TcpOnly;
        }
        if profile.has_masked_faults() {
            config.max_connections = random.choose_item([1, 2, 64, 64]);
        }
        if profile.has_all_faults() && node > 0 {
            config.lease_duration /= random.choose_item([1, 1, 1, 2]);
            config.certificate_ttl /= random.choose_item([1, 1, 1, 4]);
            config.handoff_timeout = config.handoff_timeout.min(Duration::from_secs(random.choose_item([2, 40, 40])));
        }
        if profile == Profile::TinyLimits {
            reduce_limits(random, &mut config);
        }
        Self {
            key: NodeKey::from_bytes(random.draw_bytes()),
            config,
            clock_percent: if profile.has_all_faults() {
                random.choose_item([50, 95, 100, 100, 105, 200])
            } else {
                100
            },
            partition_count: random.choose_item([1, 1, 1, 1, 2, 2, 3, 8]),
            is_dialable: node < 2 || random.draw_bool(0.9),
            is_udp_blocked: random.draw_bool(0.06),
            has_host_name: random.draw_bool(0.1),
        }
    }
}

fn reduce_limits(random: &mut Random, config: &mut Config) {
    for (limit, range) in [
        (&mut config.max_message_bytes, KIB..=80 * KIB),
        (&mut config.max_references_per_peer, 1..=6),
        (&mut config.max_references, 4..=12),
        (&mut config.max_buffered_bytes_per_peer, 64 * KIB..=128 * KIB),
        (&mut config.max_buffered_bytes, 64 * KIB..=256 * KIB),
        (&mut config.max_stream_window_bytes, 64 * KIB..=128 * KIB),
        (&mut config.max_concurrent_calls_per_peer, 1..=3),
        (&mut config.max_sessions, 1..=4),
        (&mut config.max_sessions_per_peer, 1..=2),
        (&mut config.max_queued_handshakes, 1..=2),
    ] {
        if random.draw_bool(0.25) {
            *limit = random.draw_integer(range);
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct NetworkSettings {
    pub max_latency: Duration,
    pub max_replay_delay: Duration,
    pub socket_buffer_bytes: usize,
    pub impairments: Impairments,
    /// The largest datagram on a route whose MTU a fault has reduced.
    pub reduced_datagram_bytes: usize,
    /// Whether closed ports, firewalls and small MTUs cause errors instead of silence.
    pub has_icmp: bool,
}

/// The probability of each fault for one datagram.
#[derive(Clone, Copy, Debug, Default)]
pub struct Impairments {
    pub loss: f64,
    pub corruption: f64,
    pub duplication: f64,
    pub reordering: f64,
    pub replay: f64,
}

impl NetworkSettings {
    fn generate(random: &mut Random, profile: Profile, config: &Config) -> Self {
        let mut impairments = Impairments::default();
        if profile.has_masked_faults() {
            impairments.loss = random.draw_probability(0.01);
            impairments.corruption = random.draw_probability(0.01);
            impairments.duplication = random.draw_probability(0.05);
            impairments.reordering = random.draw_probability(0.15);
            impairments.replay = random.draw_probability(0.08);
        }
        if profile.has_all_faults() {
            impairments.loss = random.choose_item([0.0, 0.0, 0.02, 0.1, 0.4]);
        }
        Self {
            max_latency: Duration::from_micros(random.choose_item([100, 2_000, 40_000])),
            max_replay_delay: 2 * config.lease_duration + config.certificate_ttl,
            socket_buffer_bytes: random.choose_item([16 * KIB, 256 * KIB]),
            impairments,
            reduced_datagram_bytes: random.choose_item([1252, 1352, 1472]),
            has_icmp: random.draw_bool(0.5),
        }
    }
}

/// The size of the program, and the probability of each feature where it applies.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProgramSettings {
    pub bursts_per_process: usize,
    pub max_burst_interval: Duration,
    pub max_handler_duration: Duration,
    /// Many calls on one reference, for as long as it has capacity.
    pub flood: f64,
    pub detachment: f64,
    pub gift: f64,
    pub pipelining: f64,
    pub explicit_certificate: f64,
    pub grant: f64,
    pub revocation: f64,
    pub large_message: f64,
    /// Multiplies the lengths of large messages.
    pub large_message_factor: usize,
    pub large_reply: f64,
    pub stream: f64,
    /// The lowest upper bound from which a stream's length is drawn.
    pub min_stream_limit: usize,
    pub slow_handler: f64,
    pub concurrent_handler: f64,
    /// A cancellation, a short timeout, a failing handler or an aborted stream.
    pub deliberate_failure: f64,
    pub release: f64,
}

impl ProgramSettings {
    fn generate(random: &mut Random, profile: Profile, config: &Config) -> Self {
        let has_long_handlers = profile.has_all_faults() && random.draw_bool(0.2);
        Self {
            bursts_per_process: random.draw_integer(2..=12),
            max_burst_interval: Duration::from_millis(random.choose_item([10, 300, 300, 5_000, 60_000]))
                .min(2 * config.lease_duration),
            max_handler_duration: if has_long_handlers { config.lease_duration } else { Duration::from_millis(200) },
            flood: random.choose_item([0.0, 0.0, 0.0, 0.02]),
            detachment: random.draw_probability(0.2),
            gift: random.choose_item([0.2, 0.35, 0.5]),
            pipelining: random.draw_probability(0.15),
            explicit_certificate: random.draw_probability(0.08),
            grant: random.draw_probability(0.1),
            revocation: random.draw_probability(0.15),
            large_message: random.draw_probability(0.03),
            large_message_factor: 1,
            large_reply: 0.0,
            stream: random.draw_probability(0.05),
            min_stream_limit: 0,
            slow_handler: random.draw_probability(0.25),
            concurrent_handler: random.draw_probability(0.3),
            deliberate_failure: random.draw_probability(0.04),
            release: random.choose_item([0.02, 0.1, 0.25]),
        }
    }
}
