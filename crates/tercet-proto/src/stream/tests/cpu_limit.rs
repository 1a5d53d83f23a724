//! Streams of a node whose CPU is the bottleneck.

use std::time::Duration;

use super::support::{Pair, TIMEOUT};
use crate::config::{KIB, MIB};
use crate::io::SessionKey;
use crate::link::ChannelKey;
use crate::rpc::tests::links::network::{CLIENT, HOST, Network};
use crate::transfer::Direction::{self, Incoming, Outgoing};
use crate::transfer::tests::{congest_link, queue_sessions, wait_for_grant};
use crate::transfer::{Transfers, Usage};
use crate::{Config, Time};

fn report_period(transfers: &mut Transfers, direction: Direction, is_saturated: bool) {
    transfers[direction].record_transfer(Time::ZERO, SessionKey::default(), MIB);
    transfers.record_cpu_usage(is_saturated);
}

/// Returns a session with a grant on a link that has been idle, and the size of that grant.
fn grant_after_idle_time(is_saturated: bool) -> (Transfers, Time, SessionKey, usize) {
    let (mut transfers, _) = queue_sessions(100, Some(4_000_000));
    report_period(&mut transfers, Outgoing, is_saturated);
    // This charges the link for the bytes of that period.
    transfers.record_new_session(Time::ZERO);
    let mut now = Time::ZERO + Duration::from_millis(100);
    let key = wait_for_grant(&mut transfers, &mut now);
    let allowance = transfers[Outgoing].poll_allowance(now, key, Some(4_000_000));
    (transfers, now, key, allowance)
}

#[test]
fn extend_a_grant_only_by_the_idle_time_of_the_link() {
    let (.., normal_bytes) = grant_after_idle_time(false);
    let (mut transfers, mut now, _, extended_bytes) = grant_after_idle_time(true);
    assert!(extended_bytes > normal_bytes && extended_bytes.is_power_of_two(), "extended_bytes={extended_bytes}");
    let later_grants = [(); 4].map(|()| {
        let key = wait_for_grant(&mut transfers, &mut now);
        transfers[Outgoing].poll_allowance(now, key, Some(4_000_000))
    });
    assert_eq!(later_grants[1..], [normal_bytes; 3]);
}

#[test]
fn keep_a_grant_while_its_source_is_briefly_pending() {
    for (is_saturated, pause_ms, is_kept) in [(true, 2, true), (true, 50, false), (false, 0, false)] {
        let (mut transfers, now, key, allowance) = grant_after_idle_time(is_saturated);
        let scheduler = &mut transfers[Outgoing];
        scheduler.consume_allowance(now, key, allowance);
        scheduler.report_usage(now, key, Usage::default());
        let now = now + Duration::from_millis(pause_ms);
        assert_eq!(scheduler.poll_allowance(now, key, Some(4_000_000)), if is_kept { allowance } else { 0 });
    }
}

#[test]
fn keep_no_grant_for_the_next_stream() {
    let (mut transfers, now, key, _) = grant_after_idle_time(true);
    let scheduler = &mut transfers[Outgoing];
    scheduler.end_grant(now, key);
    scheduler.report_usage(now, key, Usage::default());
    assert_eq!(scheduler.poll_allowance(now, key, Some(4_000_000)), 0);
}

#[test]
fn request_an_acknowledgement_only_at_the_end_of_a_grant() {
    for is_saturated in [true, false] {
        let (mut transfers, now, key, allowance) = grant_after_idle_time(is_saturated);
        let scheduler = &mut transfers[Outgoing];
        scheduler.consume_allowance(now, key, allowance);
        let requests = [(); 2].map(|()| {
            scheduler.record_transfer(now, key, allowance / 2);
            scheduler.needs_ack(now, key)
        });
        assert_eq!(requests, [!is_saturated, true]);
    }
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
    for (length, expected) in [(100_000, 100_000), (200_000, 16 * KIB)] {
        let mut pair = Pair::new(&Config::default());
        pair.sender.link.open_connection();
        let (writer, _) = pair.open_sized_stream(TIMEOUT, Some(length as u64));
        assert_eq!(pair.sender.write(writer, length), expected);
    }
}
