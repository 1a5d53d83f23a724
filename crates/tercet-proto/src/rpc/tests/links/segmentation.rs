//! Paths that drop segmented sends.

use super::network::{CLIENT, Firewall, HOST, Network};

/// Returns the milliseconds until `call_count` replies have arrived, one after the other.
fn run_calls(network: &mut Network, call_count: usize) -> u64 {
    let run_call = |_| {
        let expected = network.nodes[CLIENT].message_bytes + network.reply_bytes;
        network.send_message(CLIENT, HOST, 4);
        network.run_until(|network| network.nodes[CLIENT].message_bytes == expected)
    };
    (0..call_count).map(run_call).sum()
}

fn create_network(reply_bytes: usize, batch_firewall: Firewall) -> Network {
    let mut network = Network::create_pair(reply_bytes);
    (network.batch_firewall, network.max_datagram_bytes) = (Some(batch_firewall), Some(1472));
    network
}

#[test]
fn send_single_datagrams_on_a_path_that_drops_batches() {
    for reply_bytes in [2000, 5000, 12_000] {
        for earlier_call_count in [0, 50] {
            let mut network = create_network(reply_bytes, Firewall::Accept);
            run_calls(&mut network, earlier_call_count);
            network.batch_firewall = Some(Firewall::Drop);
            let elapsed_ms = run_calls(&mut network, 1000);
            let control_ms = run_calls(&mut create_network(reply_bytes, Firewall::Accept), 1000);
            assert!(elapsed_ms < control_ms + 300, "reply_bytes={reply_bytes}: {elapsed_ms} ms, control {control_ms}");
            assert_eq!(network.dial_count, 0);
        }
    }
}

#[test]
fn keep_sending_batches_after_a_loss_on_a_path_that_carries_them() {
    let mut network = create_network(8000, Firewall::Accept);
    run_calls(&mut network, 50);
    (network.lost_indexes, network.batch_count) = (vec![network.datagram_count + 3], 0);
    run_calls(&mut network, 3);
    assert!(network.batch_count >= 3, "batch_count={}", network.batch_count);
}

#[test]
fn return_to_batches_after_the_path_recovers() {
    let mut network = create_network(8000, Firewall::Drop);
    run_calls(&mut network, 5);
    network.batch_firewall = Some(Firewall::Accept);
    run_calls(&mut network, 50);
    network.batch_count = 0;
    run_calls(&mut network, 10);
    assert_eq!(network.batch_count, 10);
}
