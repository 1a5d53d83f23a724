//! Acknowledgements and the repair of losses.

use std::time::Duration;

use super::network::{CLIENT, Firewall, HOST, Network};
use crate::link::ChannelKey;
use crate::{Config, SessionError};

#[test]
fn use_two_datagrams_for_each_sparse_call_and_one_final_acknowledgement() {
    let mut network = Network::create_pair(100);
    (0..10).for_each(|_| network.call_and_run(300));
    assert_eq!((network.datagram_count, network.link(HOST, CLIENT).count_message_bytes()), (20, 100));
    network.run_for(4000);
    assert_eq!((network.datagram_count, network.link(HOST, CLIENT).count_message_bytes()), (21, 0));
}

#[test]
fn acknowledge_a_late_reply_at_once_only_after_a_silence() {
    for (silence_ms, expected_count) in [(3, 0), (300, 1)] {
        let mut network = Network::create_pair(100);
        network.call_and_run(silence_ms);
        network.link(CLIENT, HOST).set_awaiting(true);
        network.call_and_run(5);
        network.send_message(HOST, CLIENT, 100);
        network.run_for(3);
        let initial_count = network.datagram_count;
        network.link(CLIENT, HOST).set_awaiting(false);
        network.run_for(2);
        assert_eq!(network.datagram_count - initial_count, expected_count, "silence_ms={silence_ms}");
    }
}

#[test]
fn repair_any_lost_datagram_without_waiting_for_the_deferral() {
    for reply_bytes in (1..8000).step_by(37) {
        for lost_offset in 0..=reply_bytes / 1100 + 1 {
            let mut network = Network::create_pair(reply_bytes);
            (0..2).for_each(|_| network.call_and_run(3));
            network.lost_indexes = vec![network.datagram_count + lost_offset];
            network.call_and_run(60);
            let actual = [CLIENT, HOST].map(|index| network.nodes[index].message_bytes);
            assert_eq!(actual, [3 * reply_bytes, 12], "lost_offset={lost_offset}");
        }
    }
}

#[test]
fn repair_any_three_lost_datagrams_without_waiting_for_the_deferral() {
    for loss_mask in (0u32..1 << 9).filter(|mask| mask.count_ones() <= 3) {
        let mut network = Network::create_pair(2000);
        (0..2).for_each(|_| network.call_and_run(3));
        let lost_offsets = (0..9).filter(|offset| loss_mask >> offset & 1 == 1);
        network.lost_indexes = lost_offsets.map(|offset| network.datagram_count + offset).collect();
        network.call_and_run(250);
        assert_eq!(
            [CLIENT, HOST].map(|index| network.nodes[index].message_bytes),
            [6000, 12],
            "loss_mask={loss_mask:#b}"
        );
    }
}

#[test]
fn close_without_waiting_for_the_deferral() {
    let mut network = Network::create_pair(100);
    network.call_and_run(5);
    network.link(HOST, CLIENT).close(SessionError::Shutdown);
    network.run_for(5);
    assert!(network.nodes.iter().all(|node| node.transport.is_empty() && node.errors == [SessionError::Shutdown]));
}

#[test]
fn probe_for_a_lost_tail_sooner_once_the_network_is_known_to_be_lossy() {
    let mut network = Network::create_pair(100);
    (0..20).for_each(|_| network.call_and_run(3));
    let [first_ms, second_ms] = [2100, 2200].map(|expected_bytes| {
        network.lost_indexes = vec![network.datagram_count + 1];
        network.send_message(CLIENT, HOST, 4);
        let elapsed_ms = network.run_until(|network| network.nodes[CLIENT].message_bytes == expected_bytes);
        network.run_for(4000);
        elapsed_ms
    });
    assert!(first_ms > 20 && second_ms < 10, "first_ms={first_ms}, second_ms={second_ms}");
}

#[test]
fn back_off_beyond_a_second_and_resume_at_the_first_answer() {
    let mut network = Network::create_pair(100);
    network.set_firewall(HOST, Firewall::Drop, Firewall::Drop);
    network.call_and_run(20_000);
    assert!(network.statistics(CLIENT).counters.retransmissions <= 10);
    network.set_firewall(HOST, Firewall::Accept, Firewall::Drop);
    assert!(network.run_until(|network| network.nodes[CLIENT].message_bytes == 100) < 1600);
}

#[test]
fn resume_at_the_first_answer_at_any_point_of_a_backoff() {
    for outage_ms in (10_000..30_000).step_by(1300) {
        let mut network = Network::create_pair(100);
        network.set_firewall(HOST, Firewall::Drop, Firewall::Drop);
        network.call_and_run(outage_ms);
        network.set_firewall(HOST, Firewall::Accept, Firewall::Drop);
        let elapsed_ms = network.run_until(|network| network.nodes[CLIENT].message_bytes == 100);
        assert!(elapsed_ms < 1600, "outage_ms={outage_ms} elapsed_ms={elapsed_ms}");
    }
}

#[test]
fn acknowledge_stream_bytes_at_once_on_request() {
    for (is_requested, expected_ms) in [(false, 15..20), (true, 1..4)] {
        let mut network = Network::create_pair(0);
        let channel = network.start_stream(CLIENT, HOST, 300_000);
        network.run_for(100);
        network.link(CLIENT, HOST).write_channel(channel, vec![0; 100_000].into());
        if is_requested {
            network.link(CLIENT, HOST).schedule().unwrap().0.request_ack();
        }
        let elapsed_ms = network
            .run_until(|network| network.link(CLIENT, HOST).sender().unwrap().stream_backlog().unacknowledged == 0);
        assert!(expected_ms.contains(&elapsed_ms), "elapsed_ms={elapsed_ms}");
    }
}

#[test]
fn back_off_while_the_peer_answers_pings_but_acknowledges_no_data() {
    let mut network = Network::create_pair(0);
    network.nodes[HOST].tcp = Firewall::Drop;
    let channel = network.start_stream(CLIENT, HOST, 1000);
    network.link(HOST, CLIENT).close_channel(ChannelKey::Recv(channel));
    network.run_for(10_000);
    assert!(network.datagram_count < 40, "datagram_count={}", network.datagram_count);
}

#[test]
fn repair_a_stream_that_fills_the_window_before_sending_new_bytes() {
    for is_message in [false, true] {
        let mut network = Network::create_pair(0);
        let [lossy_channel, other_channel] = [(); 2].map(|()| network.start_stream(CLIENT, HOST, 0));
        network.run_for(100);
        (network.max_datagram_bytes, network.lost_indexes) = (Some(1232), vec![network.datagram_count + 2]);
        network.link(CLIENT, HOST).write_channel(lossy_channel, vec![0; 14_000].into());
        network.run_node(CLIENT);
        if is_message {
            network.send_message(CLIENT, HOST, 30_000);
        } else {
            network.link(CLIENT, HOST).write_channel(other_channel, vec![0; 30_000].into());
        }
        network.run_for(1000);
        assert_eq!(network.nodes[HOST].stream_bytes, if is_message { 14_000 } else { 44_000 });
        let timeout_count = network.statistics(CLIENT).counters.retransmissions;
        assert!(timeout_count <= 1, "timeout_count={timeout_count}, is_message={is_message}");
    }
}

#[test]
fn repair_a_lost_window_of_one_stream_with_one_timeout_while_another_waits() {
    let mut network = Network::create_pair(0);
    let [lossy_channel, other_channel] = [(); 2].map(|()| network.start_stream(CLIENT, HOST, 0));
    network.run_for(100);
    network.max_datagram_bytes = Some(1232);
    network.lost_indexes = (network.datagram_count..network.datagram_count + 13).collect();
    network.link(CLIENT, HOST).write_channel(lossy_channel, vec![0; 15_000].into());
    network.run_node(CLIENT);
    network.link(CLIENT, HOST).write_channel(other_channel, vec![0; 30_000].into());
    network.send_message(CLIENT, HOST, 30_000);
    network.run_for(2000);
    assert_eq!(network.nodes[HOST].stream_bytes, 45_000);
    assert!(network.statistics(CLIENT).counters.retransmissions <= 1);
}

#[test]
fn report_the_share_of_lost_datagrams_and_forget_it() {
    let mut network = Network::create_pair(100);
    for index in 0..200 {
        network.lost_indexes = Vec::from_iter((index % 10 == 9).then_some(network.datagram_count));
        network.call_and_run(100);
    }
    let loss_per_mille = network.peer_statistics(CLIENT, HOST).loss_per_mille;
    assert!((50..=110).contains(&loss_per_mille), "loss_per_mille={loss_per_mille}");
    (0..4000).for_each(|_| network.call_and_run(3));
    assert_eq!(network.peer_statistics(CLIENT, HOST).loss_per_mille, 0);
}

#[test]
fn repair_a_channel_while_another_is_acknowledged_steadily() {
    for (is_message_lost, is_mtu_reduced) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut network = Network::create_pair(8000);
        (0..20).for_each(|_| network.call_and_run(3));
        network.reply_bytes = 0;
        let channel = network.start_stream(CLIENT, HOST, 0);
        network.run_for(4000);
        let write_bytes = |network: &mut Network, is_message: bool, length: usize| {
            if is_message {
                network.send_message(CLIENT, HOST, length);
            } else {
                network.link(CLIENT, HOST).write_channel(channel, vec![0; length].into());
            }
            network.link(CLIENT, HOST).probe();
        };
        if is_mtu_reduced {
            network.max_datagram_bytes = Some(1300);
        } else {
            network.lost_indexes = vec![network.datagram_count];
        }
        write_bytes(&mut network, is_message_lost, 5000);
        for _ in 0..60 {
            network.run_for(5);
            write_bytes(&mut network, !is_message_lost, 1);
        }
        let host = &network.nodes[HOST];
        let byte_count = if is_message_lost { host.message_bytes - 80 } else { host.stream_bytes };
        assert_eq!(byte_count, 5000, "is_message_lost={is_message_lost}, is_mtu_reduced={is_mtu_reduced}");
    }
}

#[test]
fn repair_a_long_gap_without_a_timeout() {
    let mut network = Network::create_pair(0);
    network.lost_indexes = (0..5).collect();
    network.send_message(CLIENT, HOST, 14_000);
    network.run_until(|network| network.nodes[HOST].message_bytes == 14_000);
    assert_eq!(network.statistics(CLIENT).counters.retransmissions, 0);
}

/// Sends ten datagrams of a stream, of which the second takes `delay_ms` longer. Returns the client's repeated datagrams.
fn send_with_a_late_datagram(network: &mut Network, delay_ms: Option<u64>) -> usize {
    let expected_bytes = network.nodes[HOST].stream_bytes + 10_000;
    let initial_bytes = network.peer_statistics(CLIENT, HOST).bytes_sent;
    network.max_datagram_bytes = Some(1232);
    network.start_stream(CLIENT, HOST, 10_000);
    network.run_node(CLIENT);
    let late_datagram = network.nodes[HOST].inbox.remove(2);
    network.run_for(1 + delay_ms.unwrap_or(0));
    network.nodes[HOST].inbox.extend(delay_ms.map(|_| late_datagram));
    network.run_until(|network| network.nodes[HOST].stream_bytes == expected_bytes);
    network.run_for(100);
    (network.peer_statistics(CLIENT, HOST).bytes_sent - initial_bytes - 10_000) as usize / 1200
}

#[test]
fn repair_a_loss_but_no_reordering_once_a_datagram_was_late() {
    let mut network = Network::create_pair(0);
    let counts = [Some(4), Some(4), Some(2), None].map(|delay_ms| send_with_a_late_datagram(&mut network, delay_ms));
    assert_eq!((&counts[1..], network.statistics(CLIENT).counters.retransmissions), (&[0, 0, 1][..], 0));
}

#[test]
fn move_a_short_backlog_to_a_connection_if_losses_slow_its_datagrams() {
    for (is_lossy, expected_count) in [(false, 0), (true, 1)] {
        let mut network = Network::create_pair(0);
        network.lost_indexes = Vec::from_iter((0..1000).step_by(5).filter(|_| is_lossy));
        network.start_stream(CLIENT, HOST, 200_000);
        network.run_until(|network| network.nodes[HOST].stream_bytes == 200_000);
        assert_eq!(network.dial_count, expected_count);
    }
}

#[test]
fn set_no_timer_for_data_that_was_acknowledged() {
    let mut network = Network::create_pair(100);
    network.call_and_run(5);
    let transport = &mut network.nodes[CLIENT].transport;
    assert!(transport.next_session_deadline().unwrap() - transport.now() > Duration::from_secs(1));
}

#[test]
fn send_a_prioritized_session_first() {
    let mut network = Network::create_star(&Config::default(), 3);
    (1..=3).for_each(|client| _ = network.send_message(HOST, client, 4));
    network.link(HOST, 3).prioritize();
    let transmit = network.nodes[HOST].transport.poll_datagram(&mut Vec::new(), 1).unwrap();
    assert_eq!(transmit.destination, network.nodes[3].address);
}

#[test]
fn repeat_a_first_message_after_the_round_trip_of_other_sessions() {
    let mut network = Network::create_pair(0);
    let other_host = network.add_node(&Config::default(), true);
    network.lost_indexes = vec![0];
    network.connect(CLIENT, other_host);
    assert!(network.run_until(|network| network.statistics(other_host).session_count == 1) < 50);
}

#[test]
fn repeat_soon_if_the_first_retransmission_after_an_outage_is_lost() {
    let mut network = Network::create_pair(0);
    network.set_firewall(HOST, Firewall::Drop, Firewall::Drop);
    network.call_and_run(11_000);
    // The host's datagram ends the client's silence, and causes a retransmission that is lost too.
    network.send_message(HOST, CLIENT, 4);
    network.run_for(10);
    network.set_firewall(HOST, Firewall::Accept, Firewall::Drop);
    for _ in 0..10 {
        network.send_message(HOST, CLIENT, 4);
        network.run_for(100);
    }
    assert_eq!(network.nodes[HOST].message_bytes, 4);
}

#[test]
fn repair_a_loss_promptly_after_reading_the_datagrams_of_a_long_pause() {
    let mut network = Network::create_pair(10_000);
    network.send_message(CLIENT, HOST, 4);
    network.run_node(CLIENT);
    network.nodes[CLIENT].is_paused = true;
    network.run_for(50_000);
    network.nodes[CLIENT].is_paused = false;
    network.nodes[HOST].udp = Firewall::Drop;
    network.call_and_run(1);
    network.nodes[HOST].udp = Firewall::Accept;
    let elapsed_ms = network.run_until(|network| network.nodes[HOST].message_bytes == 8);
    assert!(elapsed_ms < 100, "elapsed_ms={elapsed_ms}");
}

/// K370. A receiver discards the datagrams of a channel until the frame that opens it has arrived.
#[test]
#[should_panic(expected = "round trips to repair")]
fn repair_a_discarded_burst_faster_than_one_datagram_in_a_round_trip() {
    const DATAGRAM_COUNT: usize = 75;
    let mut network = Network::create_pair(0);
    network.max_datagram_bytes = Some(1232);
    // These open the congestion window.
    for length in [10_000, 20_000, 40_000, 60_000, 60_000] {
        let expected_bytes = network.nodes[HOST].stream_bytes + length;
        network.start_stream(CLIENT, HOST, length);
        network.run_until(|network| network.nodes[HOST].stream_bytes == expected_bytes);
        network.run_for(20);
    }
    let expected_bytes = network.nodes[HOST].stream_bytes + 1200 * DATAGRAM_COUNT;
    network.start_stream(CLIENT, HOST, 1200 * DATAGRAM_COUNT);
    network.run_node(CLIENT);
    assert!(std::mem::take(&mut network.nodes[HOST].inbox).len() >= DATAGRAM_COUNT, "the stream was not one burst");
    let initial_bytes = network.nodes[HOST].stream_bytes;
    network.run_until(|network| network.nodes[HOST].stream_bytes > initial_bytes);
    // A round trip takes 1 ms. Slow start would need seven.
    let round_trip_count = network.run_until(|network| network.nodes[HOST].stream_bytes == expected_bytes);
    assert!(round_trip_count <= 12, "it took {round_trip_count} round trips to repair {DATAGRAM_COUNT} datagrams");
}
