//! Streams and payloads behind a transfer scheduler.

use std::task::Poll::{Pending, Ready};
use std::time::Duration;

use super::support::{End, Pair, TIMEOUT};
use crate::Config;
use crate::config::{KIB, MIB};
use crate::transfer::Direction::{self, Incoming, Outgoing};
use crate::transfer::Usage;
use crate::transfer::tests::{create_keys, fill_link, wait_for_grant};

pub fn select_end(pair: &mut Pair, direction: Direction) -> &mut End {
    match direction {
        Outgoing => &mut pair.sender,
        Incoming => &mut pair.receiver,
    }
}

/// Returns a pair in which other sessions use the whole limit of `direction`.
pub fn create_congested_pair(direction: Direction) -> Pair {
    let mut pair = Pair::new(&Config::default());
    pair.sender.link.is_peer_congested = matches!(direction, Incoming);
    fill_link(&mut select_end(&mut pair, direction).link.transfers, direction);
    pair
}

#[test]
fn suspend_the_timeouts_of_both_ends_while_a_transfer_is_queued() {
    for direction in [Outgoing, Incoming] {
        let mut pair = create_congested_pair(direction);
        let (writer, reader) = pair.open_stream(TIMEOUT);
        pair.send_result(100_000);
        assert_eq!((pair.sender.write(writer, 1000), pair.receiver.read(reader)), (0, Pending));
        pair.advance_time(3 * TIMEOUT);
        assert_eq!((&*pair.sender.errors, &*pair.receiver.errors), (&[][..], &[][..]));
        assert!(pair.receiver.payload_lengths.is_empty() && pair.receiver.account.total() < 10_000);

        let link = &mut select_end(&mut pair, direction).link;
        create_keys(100).into_iter().for_each(|key| link.transfers.remove_session(link.now, key));
        // The payload needs 6.4 ms at the initial rate.
        let deadline = link.now + Duration::from_millis(7);
        while pair.receiver.payload_lengths.is_empty() {
            let link = &mut select_end(&mut pair, direction).link;
            assert_eq!(wait_for_grant(&mut link.transfers, &mut link.now), link.key);
            assert!(link.now <= deadline, "now={:?} deadline={deadline:?}", link.now);
            pair.exchange_frames();
        }
        assert_eq!(pair.sender.write(writer, 1000), 1000);
        pair.exchange_frames();
        assert_eq!((pair.receiver.read(reader), &*pair.receiver.payload_lengths), (Ready(Ok(1000)), &[100_000][..]));
        pair.advance_time(2 * TIMEOUT);
        assert_eq!((pair.sender.errors.len(), pair.receiver.errors.len()), (1, 1));
    }
}

/// Returns whether the pair got the next grant. Another session uses its grant, and then has `other_remainder` bytes left.
fn serve_grant(pair: &mut Pair, direction: Direction, other_remainder: u64) -> bool {
    let link = &mut select_end(pair, direction).link;
    let key = wait_for_grant(&mut link.transfers, &mut link.now);
    let (scheduler, is_own) = (&mut link.transfers[direction], key == link.key);
    if !is_own {
        let allowance = scheduler.poll_allowance(link.now, key, Some(other_remainder));
        scheduler.consume_allowance(link.now, key, allowance);
        scheduler.record_transfer(link.now, key, allowance);
        scheduler.record_delivery(link.now, key, KIB);
        scheduler.report_usage(link.now, key, Usage::default());
        scheduler.poll_allowance(link.now, key, Some(other_remainder));
    }
    pair.exchange_frames();
    is_own
}

/// Sends a payload of 1 MiB beside sessions that always have `other_remainder` bytes left. Returns the number of its grants,
/// and of theirs.
fn count_grants(direction: Direction, other_remainder: u64) -> (usize, usize) {
    let mut pair = create_congested_pair(direction);
    pair.send_result(MIB);
    pair.exchange_frames();
    let (mut grant_count, mut other_count) = (0, 0);
    while pair.receiver.payload_lengths.is_empty() && other_count < 10_000 {
        *if serve_grant(&mut pair, direction, other_remainder) { &mut grant_count } else { &mut other_count } += 1;
    }
    assert_eq!(pair.receiver.payload_lengths, [MIB]);
    (grant_count, other_count)
}

#[test]
fn transfer_a_large_payload_in_many_grants() {
    for direction in [Outgoing, Incoming] {
        let (grant_count, _) = count_grants(direction, u64::MAX);
        assert!(grant_count > 8, "grant_count={grant_count}");
    }
}

#[test]
fn serve_a_payload_before_shorter_streams() {
    for direction in [Outgoing, Incoming] {
        let (grant_count, other_count) = count_grants(direction, 18_000);
        assert!(other_count < grant_count, "grant_count={grant_count}, other_count={other_count}");
    }
}

#[test]
fn let_only_a_small_stream_of_known_length_bypass_the_schedulers() {
    for direction in [Outgoing, Incoming] {
        for (length, expected) in [(Some(1000), 1000), (Some(10_000), 0), (None, 0)] {
            let mut pair = create_congested_pair(direction);
            let (writer, _) = pair.open_sized_stream(TIMEOUT, length);
            assert_eq!(pair.sender.write(writer, 1000), expected);
        }
    }
}

#[test]
fn use_one_grant_for_many_small_chunks() {
    let mut pair = create_congested_pair(Outgoing);
    let (writer, _) = pair.open_sized_stream(TIMEOUT, Some(100_000));
    assert_eq!(pair.sender.write(writer, 1000), 0);
    let link = &mut pair.sender.link;
    create_keys(100).into_iter().for_each(|key| link.transfers.remove_session(link.now, key));
    wait_for_grant(&mut link.transfers, &mut link.now);
    pair.exchange_frames();
    fill_link(&mut pair.sender.link.transfers, Outgoing);
    assert_eq!([(); 4].map(|()| pair.sender.write(writer, 1000)), [1000; 4]);
}

#[test]
fn send_few_unscheduled_bytes_of_a_stream_that_needs_credit() {
    for (length, expected) in [(Some(60_000), 60_000), (Some(100_000), 16 * KIB), (None, 60_000)] {
        let mut pair = Pair::new(&Config::default());
        let (writer, _) = pair.open_sized_stream(TIMEOUT, length);
        assert_eq!(pair.sender.write(writer, 60_000), expected);
    }
}

#[test]
fn give_a_stream_a_part_of_the_grants_of_a_session_that_always_has_payloads() {
    for direction in [Outgoing, Incoming] {
        let mut pair = create_congested_pair(direction);
        let ((writer, reader), mut stream_bytes) = (pair.open_stream(TIMEOUT), 0);
        (0..40).for_each(|_| pair.send_result(200 * KIB));
        while pair.receiver.payload_lengths.len() < 30 {
            pair.sender.write(writer, MIB);
            while let Ready(length) = pair.receiver.read(reader) {
                stream_bytes += length.unwrap();
            }
            pair.exchange_frames();
            serve_grant(&mut pair, direction, u64::MAX);
        }
        assert!((400 * KIB..2 * MIB).contains(&stream_bytes), "stream_bytes={stream_bytes}");
    }
}

#[test]
fn rank_a_stream_by_a_chunk_that_has_found_no_allowance() {
    let mut pair = create_congested_pair(Outgoing);
    let (writer, _) = pair.open_sized_stream(TIMEOUT, Some(4_000_000));
    assert_eq!(pair.sender.write(writer, 100_000), 0);
    pair.exchange_frames();
    let scheduler = &pair.sender.link.transfers[Outgoing];
    assert_eq!(scheduler.find_queued_remainder(Default::default(), 0), Some(100_000));
}
