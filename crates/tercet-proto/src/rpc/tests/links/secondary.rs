//! Secondary connections: when they open, and what their loss costs.

use super::network::{CLIENT, Firewall, HOST, Network};
use crate::packet::{ChannelId, Frame, SecondarySignal};
use crate::wire::Wire;
use crate::{Config, Features, Paths};

const CHUNK_BYTES: usize = 16 << 10;

/// Streams from one node of a pair. Each writes `CHUNK_BYTES` in a millisecond, which is 2.5 times the threshold.
struct Transfer {
    network: Network,
    sender: usize,
    channels: Vec<ChannelId>,
    written_bytes: usize,
}

impl Transfer {
    fn start(sender: usize, stream_count: usize, configs: [Config; 2]) -> Self {
        let mut network = Network::default();
        for config in configs {
            network.add_node(&Config { secondary_threshold_bytes: 16 * CHUNK_BYTES as u64, ..config }, true);
        }
        network.connect(CLIENT, HOST);
        network.run_for(10);
        let channels = Vec::from_iter((0..stream_count).map(|_| network.start_stream(sender, 1 - sender, 0)));
        let mut transfer = Self { network, sender, channels, written_bytes: 0 };
        transfer.write_for(150);
        transfer
    }

    fn write_for(&mut self, duration_ms: usize) {
        for _ in 0..duration_ms {
            for &channel in &self.channels {
                self.network.link(self.sender, 1 - self.sender).write_channel(channel, vec![0; CHUNK_BYTES].into());
                self.written_bytes += CHUNK_BYTES;
            }
            self.network.run_for(1);
        }
    }

    /// Returns the elapsed milliseconds.
    fn wait_for_delivery(&mut self) -> u64 {
        self.network.run_until(|network| network.nodes[1 - self.sender].stream_bytes == self.written_bytes)
    }

    fn count_connections(&self) -> [usize; 2] {
        [HOST, CLIENT].map(|node| self.network.statistics(node).connection_count)
    }
}

#[test]
fn spread_fast_streams_evenly_without_repeating_bytes() {
    for (sender, paths) in [(HOST, Paths::Auto), (CLIENT, Paths::Auto), (HOST, Paths::TcpOnly)] {
        let mut transfer = Transfer::start(sender, 4, [(); 2].map(|()| Config { paths, ..Config::default() }));
        let earlier_bytes = transfer.network.list_written_bytes();
        transfer.write_for(50);
        transfer.wait_for_delivery();
        let total_bytes = transfer.network.list_written_bytes();
        assert_eq!((transfer.count_connections(), transfer.network.dial_count), ([4, 4], 4));
        for (total, earlier) in total_bytes.iter().zip(earlier_bytes) {
            assert!((45..60).contains(&((total - earlier) / CHUNK_BYTES)), "{total_bytes:?}");
        }
        assert!(total_bytes.iter().sum::<usize>() < transfer.written_bytes * 102 / 100, "{total_bytes:?}");
    }
}

#[test]
fn keep_to_the_limits_and_features_of_either_node() {
    for (config, expected_count) in [
        (Config { masked_features: Features::SECONDARY_CONNECTIONS, ..Config::default() }, 1),
        (Config { max_connections_per_session: 1, ..Config::default() }, 1),
        (Config { max_connections_per_session: 3, ..Config::default() }, 3),
        (Config { max_connections: 7, ..Config::default() }, 1),
        (Config { max_connections: 8, ..Config::default() }, 2),
    ] {
        for (sender, limited_node) in [(HOST, HOST), (HOST, CLIENT), (CLIENT, HOST), (CLIENT, CLIENT)] {
            let mut configs = [Config::default(), Config::default()];
            configs[limited_node] = config.clone();
            let mut transfer = Transfer::start(sender, 4, configs);
            transfer.wait_for_delivery();
            assert_eq!(transfer.network.dial_count, expected_count, "sender={sender}, {config:?}");
        }
    }
}

#[test]
fn open_no_secondary_connection_for_one_stream_or_for_slow_ones() {
    let mut transfer = Transfer::start(HOST, 1, Default::default());
    transfer.channels.extend((0..3).map(|_| transfer.network.start_stream(HOST, CLIENT, 0)));
    transfer.network.run_for(100);
    for _ in 0..20 {
        transfer.write_for(1);
        transfer.network.run_for(20);
    }
    transfer.wait_for_delivery();
    assert_eq!(transfer.network.dial_count, 1);
}

#[test]
fn lose_nothing_and_reopen_after_a_reset() {
    for (sender, index, expected_dial_count) in [(HOST, 2, 5), (CLIENT, 2, 5), (HOST, 0, 8), (CLIENT, 0, 8)] {
        let mut transfer = Transfer::start(sender, 4, Default::default());
        transfer.network.break_connection(index, Firewall::Reject);
        transfer.write_for(350);
        let delay_ms = transfer.wait_for_delivery();
        assert!(delay_ms < 5, "sender={sender}, index={index}: {delay_ms} ms");
        assert_eq!((transfer.count_connections(), transfer.network.dial_count), ([4, 4], expected_dial_count));
    }
}

#[test]
fn delay_only_its_own_stream_and_back_off_after_a_stall() {
    let mut transfer = Transfer::start(HOST, 4, Default::default());
    transfer.network.break_connection(2, Firewall::Drop);
    transfer.write_for(100);
    transfer.network.call_and_run(2);
    let missing_bytes = transfer.written_bytes - transfer.network.nodes[CLIENT].stream_bytes;
    assert_eq!(transfer.network.nodes[HOST].message_bytes, 4);
    assert!((100..=102).contains(&(missing_bytes / CHUNK_BYTES)), "missing_bytes={missing_bytes}");
    assert!(transfer.wait_for_delivery() < 2000);
    transfer.write_for(100);
    assert_eq!((transfer.count_connections(), transfer.network.dial_count), ([3, 3], 4));
}

/// The acknowledgements for the other connections fill the send buffer of the primary one, so that no ping can be written.
#[test]
fn replace_a_silent_primary_connection_whose_send_buffer_is_full() {
    let mut transfer = Transfer::start(HOST, 4, Default::default());
    transfer.network.block_connection(0);
    transfer.write_for(50);
    transfer.wait_for_delivery();
    for _ in 0..25 {
        transfer.write_for(5);
        transfer.network.run_for(95);
    }
    assert!(transfer.network.dial_count > 4, "the client has kept its silent connection");
    transfer.wait_for_delivery();
}

#[test]
fn reuse_secondary_connections_for_later_streams_and_close_idle_ones() {
    let mut transfer = Transfer::start(HOST, 4, Default::default());
    for _ in 0..5 {
        transfer.wait_for_delivery();
        transfer.network.run_for(1000);
        transfer.channels = Vec::from_iter((0..4).map(|_| transfer.network.start_stream(HOST, CLIENT, 0)));
        transfer.write_for(20);
    }
    assert_eq!(transfer.network.dial_count, 4);
    transfer.network.run_for(20_000);
    assert_eq!(transfer.count_connections(), [0, 0]);
}

#[test]
fn keep_the_bytes_of_the_signals() {
    let signals = [SecondarySignal::Request, SecondarySignal::Grant(7), SecondarySignal::Join(7)];
    let expected: [&[u8]; 3] = [&[16, 1, 0], &[16, 2, 1, 7], &[16, 2, 2, 7]];
    assert_eq!(signals.map(|signal| Frame::Secondary(signal).encode_to_vec()), expected);
}
