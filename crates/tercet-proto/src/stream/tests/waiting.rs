//! A timeout is suspended for the channels that wait, and for no others.

use std::task::Poll::{Pending, Ready};

use super::SECOND;
use super::scheduling::create_congested_pair;
use super::support::{Pair, TIMEOUT};
use crate::config::{KIB, MIB};
use crate::memory::{Category, MemoryAccount, Quota};
use crate::stream::PayloadKind;
use crate::transfer::Direction::{Incoming, Outgoing};
use crate::transfer::tests::{create_keys, wait_for_grant};
use crate::{Config, StreamError};

#[test]
fn time_out_a_stream_without_data_while_another_transfer_is_queued() {
    for direction in [Outgoing, Incoming] {
        let mut pair = create_congested_pair(direction);
        pair.sender.send_payload(&mut pair.receiver, PayloadKind::Result, 2, 100_000);
        let (_, reader) = pair.open_stream(2 * SECOND);
        assert_eq!(pair.receiver.read(reader), Pending);
        pair.advance_time(2 * SECOND);
        assert_eq!(pair.receiver.read(reader), Ready(Err(StreamError::Timeout { timeout: 2 * SECOND })));
        pair.advance_time(3 * TIMEOUT);
        assert_eq!((pair.sender.errors.len(), pair.receiver.errors.len()), (1, 1));
    }
}

#[test]
fn count_the_time_before_and_after_a_wait() {
    let mut pair = create_congested_pair(Outgoing);
    let (writer, reader) = pair.open_stream(TIMEOUT);
    assert_eq!(pair.receiver.read(reader), Pending);
    pair.advance_time(20 * SECOND);
    assert_eq!(pair.sender.write(writer, 1000), 0);
    pair.advance_time(50 * SECOND);
    let link = &mut pair.sender.link;
    create_keys(100).into_iter().for_each(|key| link.transfers.remove_session(link.now, key));
    wait_for_grant(&mut link.transfers, &mut link.now);
    pair.advance_time(9 * SECOND);
    assert_eq!(pair.receiver.read(reader), Pending);
    pair.advance_time(SECOND);
    assert_eq!(pair.receiver.read(reader), Ready(Err(StreamError::Timeout { timeout: TIMEOUT })));
}

#[test]
fn keep_a_queued_stream_during_partitions_that_are_shorter_than_its_timeout() {
    for direction in [Outgoing, Incoming] {
        for seconds in 0..16 {
            let mut pair = create_congested_pair(direction);
            let (writer, reader) = pair.open_stream(TIMEOUT);
            assert_eq!((pair.sender.write(writer, 1000), pair.receiver.read(reader)), (0, Pending));
            pair.advance_time(seconds * SECOND);
            for _ in 0..3 {
                [&mut pair.sender, &mut pair.receiver].into_iter().for_each(|end| end.link.is_suspect = true);
                pair.advance_time(25 * SECOND);
                [&mut pair.sender, &mut pair.receiver].into_iter().for_each(|end| end.link.is_suspect = false);
                pair.advance_time(5 * SECOND);
            }
            assert_eq!(pair.receiver.read(reader), Pending, "the first partition began after {seconds} s");
        }
    }
}

#[test]
fn excuse_the_silence_of_a_peer_that_returns_only_for_a_stream_that_has_waited() {
    for has_waited in [true, false] {
        let mut pair = Pair::new(&Config::default());
        pair.open_stream(TIMEOUT);
        if has_waited {
            pair.report_wait(SECOND)
        } else {
            pair.advance_time(SECOND)
        }
        for (is_suspect, seconds) in [(true, 25), (false, 20)] {
            [&mut pair.sender, &mut pair.receiver].into_iter().for_each(|end| end.link.is_suspect = is_suspect);
            pair.advance_time(seconds * SECOND);
        }
        assert_eq!(pair.receiver.errors.is_empty(), has_waited);
        pair.advance_time(10 * SECOND);
        assert_eq!(pair.receiver.errors, [StreamError::Timeout { timeout: TIMEOUT }]);
    }
}

#[test]
fn keep_a_queued_stream_that_directly_replaces_another() {
    let mut pair = create_congested_pair(Outgoing);
    let (writer, reader) = pair.open_stream(TIMEOUT);
    assert_eq!(pair.sender.write(writer, 1000), 0);
    pair.advance_time(10 * SECOND);
    pair.receiver.apply(|streams, context| {
        streams.close(context, reader);
        streams.advance(context);
        streams.poll_event();
        streams.advance(context);
    });
    let (writer, reader) = pair.open_stream(TIMEOUT);
    assert_eq!((pair.sender.write(writer, 1000), pair.receiver.read(reader)), (0, Pending));
    pair.advance_time(3 * TIMEOUT);
    assert_eq!(pair.receiver.read(reader), Pending);
}

#[test]
fn keep_the_channels_that_wait_for_their_turn_on_a_slow_link() {
    let mut pair = Pair::new(&Config::default());
    pair.sender.segment_budget = 0;
    let streams = [(); 50].map(|()| pair.open_stream(TIMEOUT));
    (1..=50).for_each(|index| pair.sender.send_payload(&mut pair.receiver, PayloadKind::Result, 2 * index, 100 * KIB));
    let mut lengths = [(0, 0); 50];
    for _ in 0..400 {
        for ((writer, reader), (written, read)) in streams.into_iter().zip(&mut lengths) {
            if *read < 24_000 {
                *written += pair.sender.write(writer, 24_000 - *written);
                if let Ready(length) = pair.receiver.read(reader) {
                    *read += length.unwrap();
                }
            }
        }
        pair.sender.segment_budget = 1;
        pair.advance_time(SECOND);
    }
    assert_eq!((lengths, pair.receiver.payload_lengths.len()), ([(24_000, 24_000); 50], 50));
}

#[test]
fn time_out_a_stream_whose_link_delivers_only_messages() {
    let mut pair = Pair::new(&Config::default());
    pair.sender.segment_budget = 0;
    let (writer, reader) = pair.open_stream(TIMEOUT);
    assert_eq!((pair.sender.write(writer, 1000), pair.receiver.read(reader)), (1000, Pending));
    pair.advance_time(TIMEOUT);
    assert_eq!(pair.receiver.read(reader), Ready(Err(StreamError::Timeout { timeout: TIMEOUT })));
}

#[test]
fn take_no_timeout_of_another_stream_for_a_delivery() {
    let mut pair = Pair::new(&Config::default());
    for timeout in [20 * SECOND, TIMEOUT] {
        let (writer, reader) = pair.open_stream(timeout);
        assert_eq!((pair.sender.write(writer, 1000), pair.receiver.read(reader)), (1000, Pending));
    }
    pair.sender.lose_output();
    pair.advance_time(TIMEOUT);
    assert_eq!((pair.sender.errors.len(), pair.receiver.errors.len()), (2, 2));
}

#[test]
fn receive_a_result_while_arguments_wait_for_the_memory_that_it_holds() {
    for (length, unsent_bytes) in [(320 * KIB, 0), (800 * KIB, 0), (400 * KIB, 100 * KIB)] {
        let mut pair = Pair::new(&Config { max_buffered_bytes: MIB, ..Config::default() });
        pair.receiver.account.set(Category::OutgoingCalls, unsent_bytes);
        pair.send_result(length);
        pair.receiver.send_payload(&mut pair.sender, PayloadKind::Arguments, 1, length);
        pair.advance_time(SECOND);
        assert_eq!([pair.receiver.payload_lengths, pair.sender.payload_lengths], [[length]; 2]);
    }
}

#[test]
fn receive_one_result_at_a_time_while_outgoing_results_fill_the_node() {
    let config = Config { max_buffered_bytes: 8 * MIB, ..Config::default() };
    let mut pairs = [(); 3].map(|()| Pair::new(&config));
    let quota = Quota::new(&config);
    let mut other_account = MemoryAccount::new(&quota);
    other_account.set(Category::SendStreams, 8 * MIB);
    for pair in &mut pairs {
        pair.receiver.account.set_quota(&quota);
        pair.sender.segment_budget = 0;
        pair.send_result(MIB);
        pair.advance_time(SECOND);
    }
    assert_eq!(pairs.each_ref().map(|pair| pair.receiver.account.total()), [MIB, 0, 0]);
    // A peer that stops answering does not hold up the others.
    pairs[0].receiver.link.is_suspect = true;
    pairs[0].advance_time(SECOND);
    for pair in &mut pairs[1..] {
        pair.sender.segment_budget = usize::MAX;
        pair.advance_time(SECOND);
        assert_eq!(pair.receiver.payload_lengths, [MIB]);
    }
}

/// Returns whether a payload of `kind` arrives at a node whose other sessions hold 7/8 of its memory as `category`.
fn is_received_beside(category: Category, kind: PayloadKind) -> bool {
    let config = Config { max_buffered_bytes: 16 * MIB, ..Config::default() };
    let (mut pair, quota) = (Pair::new(&config), Quota::new(&config));
    let mut other_account = MemoryAccount::new(&quota);
    other_account.set(category, 14 * MIB);
    pair.receiver.account.set_quota(&quota);
    match kind {
        PayloadKind::Result => pair.send_result(MIB),
        PayloadKind::Arguments => pair.sender.send_payload(&mut pair.receiver, kind, 1, MIB),
    }
    pair.advance_time(SECOND);
    pair.receiver.payload_lengths == [MIB]
}

#[test]
fn receive_a_result_while_the_arguments_of_running_calls_fill_the_node() {
    assert!(is_received_beside(Category::IncomingCalls, PayloadKind::Result));
    assert!(!is_received_beside(Category::IncomingCalls, PayloadKind::Arguments));
}

#[test]
fn receive_arguments_while_arguments_to_other_peers_fill_the_node() {
    assert!(is_received_beside(Category::SendStreams, PayloadKind::Arguments));
}

/// A known limit (`journal/bug-arguments-behind-results.md`).
#[test]
#[should_panic(expected = "results have overtaken the arguments")]
fn receive_arguments_while_later_results_keep_the_node_full() {
    let config = Config { max_buffered_bytes: 16 * MIB, ..Config::default() };
    let (mut pair, quota) = (Pair::new(&config), Quota::new(&config));
    let mut other_accounts = [(); 14].map(|()| MemoryAccount::new(&quota));
    other_accounts.iter_mut().for_each(|account| account.set(Category::RecvStreams, MIB));
    pair.receiver.account.set_quota(&quota);
    pair.sender.send_payload(&mut pair.receiver, PayloadKind::Arguments, 1, MIB);
    // Each result that completes is replaced by a later one.
    for index in 0..100 {
        let account = &mut other_accounts[index % 14];
        account.set(Category::RecvStreams, 0);
        if account.admit_result(MIB).is_ok() {
            account.set(Category::RecvStreams, MIB);
            account.record_served_wait();
        }
        pair.advance_time(SECOND / 20);
    }
    assert!(pair.receiver.payload_lengths == [MIB], "results have overtaken the arguments");
}

/// Each end sends two arguments of `length` bytes, and has a limit of 1 MiB.
fn exchange_arguments(length: usize) {
    let mut pair = Pair::new(&Config { max_buffered_bytes: MIB, ..Config::default() });
    pair.sender.link.is_peer_congested = true;
    pair.receiver.link.is_peer_congested = true;
    for _ in 0..2 {
        pair.sender.send_payload(&mut pair.receiver, PayloadKind::Arguments, 1, length);
        pair.receiver.send_payload(&mut pair.sender, PayloadKind::Arguments, 1, length);
    }
    pair.advance_time(SECOND);
    assert_eq!([pair.receiver.payload_lengths, pair.sender.payload_lengths], [[length; 2]; 2], "arguments are waiting");
}

#[test]
fn receive_arguments_while_arguments_to_the_same_peer_wait() {
    [200 * KIB, 300 * KIB].into_iter().for_each(exchange_arguments);
}

#[test]
#[should_panic(expected = "arguments are waiting")]
fn receive_arguments_that_do_not_fit_beside_those_to_the_same_peer() {
    exchange_arguments(400 * KIB);
}
