//! Streams of a node whose CPU is the bottleneck.

use super::support::{Pair, TIMEOUT};
use crate::config::{KIB, MIB};
use crate::io::SessionKey;
use crate::link::ChannelKey;
use crate::rpc::tests::links::network::{CLIENT, HOST, Network};
use crate::transfer::Direction::{self, Incoming, Outgoing};
use crate::transfer::Transfers;
use crate::transfer::tests::congest_link;
use crate::{Config, Time};

fn report_period(transfers: &mut Transfers, direction: Direction, is_saturated: bool) {
    transfers[direction].record_transfer(Time::ZERO, SessionKey::default(), MIB);
    transfers.record_cpu_usage(is_saturated);
}

#[test]
fn move_a_series_of_short_streams_to_a_connection() {
    for (direction, sender, receiver) in [(Outgoing, HOST, CLIENT), (Incoming, CLIENT, HOST)] {
        for (is_saturated, stream_count, length, expected_dials) in
            [(true, 20, 100_000, 1), (true, 2, 100_000, 0), (false, 20, 100_000, 0), (true, 100, 30_000, 0)]
        {
            let mut network = Network::create_pair(0);
            for index in 1..=stream_count {
                let mut link = network.link(sender, receiver);
                let (now, transfers) = (link.now(), link.transfers().unwrap());
                congest_link(transfers, now);
                report_period(network.link(HOST, CLIENT).transfers().unwrap(), direction, is_saturated);
                let channel = network.start_stream(sender, receiver, length);
                network.run_until(|network| network.nodes[receiver].stream_bytes == index * length);
                network.run_for(5);
                network.link(sender, receiver).close_channel(ChannelKey::Send(channel));
                network.link(receiver, sender).close_channel(ChannelKey::Recv(channel));
            }
            assert_eq!(
                network.dial_count, expected_dials,
                "sender={sender} is_saturated={is_saturated} length={length}"
            );
        }
    }
}

#[test]
fn send_a_short_stream_without_credit_on_a_connection() {
    for (is_saturated, length, expected) in
        [(true, 100_000, 100_000), (true, 200_000, 16 * KIB), (false, 100_000, 16 * KIB)]
    {
        let mut pair = Pair::new(&Config::default());
        pair.sender.link.open_connection();
        report_period(&mut pair.sender.link.transfers, Outgoing, is_saturated);
        let (writer, _) = pair.open_sized_stream(TIMEOUT, Some(length as u64));
        assert_eq!(pair.sender.write(writer, length), expected);
    }
}

/// Most datagrams of a write make no acknowledgement due, so the receiver has no other reason to poll its link.
#[test]
fn request_a_connection_as_soon_as_received_bytes_exceed_the_tokens() {
    let mut network = Network::create_pair(0);
    let channel = network.start_stream(CLIENT, HOST, 0);
    for _ in 0..50 {
        let mut link = network.link(CLIENT, HOST);
        let (now, transfers) = (link.now(), link.transfers().unwrap());
        congest_link(transfers, now);
        report_period(network.link(HOST, CLIENT).transfers().unwrap(), Incoming, true);
        network.link(CLIENT, HOST).write_channel(channel, vec![0; 12_000].into());
        network.run_node(CLIENT);
        for datagram in std::mem::take(&mut network.nodes[HOST].inbox) {
            network.nodes[HOST].inbox.push(datagram);
            network.run_node(HOST);
        }
        network.run_for(1);
    }
    assert_eq!(network.dial_count, 1);
}
