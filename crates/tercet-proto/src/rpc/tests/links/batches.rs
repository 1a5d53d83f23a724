//! Datagrams that the kernel coalesces into one read.

use super::network::{CLIENT, Firewall, HOST, Network};
use crate::link::LinkEvent;
use crate::packet::BASE_DATAGRAM_BYTES;
use crate::{Config, Time};

const STREAM_BYTES: usize = 11_000;

/// Its host sends no size probe, so all datagrams of a stream have one size.
fn create_network() -> Network {
    Network::create_star(&Config { max_datagram_bytes: BASE_DATAGRAM_BYTES, ..Config::default() }, 2)
}

/// Starts a download for `client`, and returns its datagrams that have the full size.
fn capture_download(network: &mut Network, client: usize) -> Vec<Vec<u8>> {
    network.batch_firewall = Some(Firewall::Accept);
    network.start_stream(HOST, client, STREAM_BYTES);
    network.run_node(HOST);
    let inbox = &mut network.nodes[client].inbox;
    inbox.drain(..inbox.len() - 1).map(|(_, datagram)| datagram).collect()
}

fn deliver_batch(network: &mut Network, datagrams: &[Vec<u8>]) {
    let (source, size) = (network.nodes[HOST].address, datagrams[0].len());
    network.nodes[CLIENT].transport.handle_datagrams_at(source, None, Time::ZERO, &mut datagrams.concat(), size);
}

#[test]
fn deliver_the_stream_bytes_of_a_batch_in_one_event() {
    let mut network = create_network();
    let datagrams = capture_download(&mut network, CLIENT);
    deliver_batch(&mut network, &datagrams);
    let events = std::iter::from_fn(|| network.nodes[CLIENT].transport.poll_link_event());
    let lengths = Vec::from_iter(events.filter_map(|(_, event)| match event {
        LinkEvent::Data(_, bytes) => Some(bytes.len()),
        _ => None,
    }));
    assert!(matches!(lengths[..], [length] if length > STREAM_BYTES - datagrams[0].len()), "lengths={lengths:?}");
}

#[test]
fn deliver_each_byte_once_from_a_batch_with_faulty_datagrams() {
    let mut network = create_network();
    let (foreign, mut datagrams) = (capture_download(&mut network, 2), capture_download(&mut network, CLIENT));
    datagrams[2][100] ^= 1;
    datagrams.swap(4, 5);
    datagrams.insert(7, foreign[0].clone());
    datagrams.insert(1, datagrams[0].clone());
    deliver_batch(&mut network, &datagrams);
    assert_eq!(network.statistics(CLIENT).counters.packets_dropped, 2);
    network.run_for(1000);
    assert_eq!((network.nodes[CLIENT].stream_bytes, network.nodes[CLIENT].errors.len()), (STREAM_BYTES, 0));
}
