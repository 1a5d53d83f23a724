//! A timeout is suspended for the channels that wait, and for no others.

use std::task::Poll::{Pending, Ready};

use super::SECOND;
use super::scheduling::create_congested_pair;
use super::support::{Pair, TIMEOUT, fill_pool, serve_other_waiter};
use crate::config::{KIB, MIB};
use crate::memory::{Category, MemoryAccount, Pool, Quota};
use crate::packet::ChannelId;
use crate::stream::{PayloadKind, StreamFrame};
use crate::transfer::Direction::{Incoming, Outgoing};
use crate::transfer::tests::{create_keys, wait_for_grant};
use crate::{Config, StreamError, Time};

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
    pairs[0].advance_time(2 * SECOND);
    for pair in &mut pairs[1..] {
        pair.sender.segment_budget = usize::MAX;
        pair.advance_time(SECOND);
        assert_eq!(pair.receiver.payload_lengths, [MIB]);
    }
}

#[test]
fn preempt_a_sender_that_answers_but_stalls_at_doubling_intervals_and_only_for_a_waiter() {
    let mut pair = Pair::new(&Config { max_buffered_bytes: 8 * MIB, ..Config::default() });
    pair.sender.segment_budget = 0;
    pair.send_result(MIB);
    pair.advance_time(5 * SECOND);
    assert_eq!(pair.receiver.count_preemptions(), 0);
    let (mut other_account, mut waiter) = (MemoryAccount::new(&pair.receiver.quota), None);
    other_account.set(Category::IncomingCalls, 4 * MIB);
    let session = (0, pair.receiver.link.key);
    assert!(other_account.acquire(Time::ZERO, (Pool::Arguments, MIB), session, &mut waiter).is_err());
    let counts = [1, 4, 2, 8, 2].map(|seconds| {
        pair.advance_time(seconds * SECOND);
        pair.receiver.count_preemptions()
    });
    assert_eq!(counts, [1, 1, 2, 2, 3]);
    pair.sender.segment_budget = usize::MAX;
    pair.advance_time(SECOND);
    assert_eq!(pair.receiver.payload_lengths, [MIB]);
}

#[test]
fn receive_a_result_behind_arguments_of_the_same_session_that_wait() {
    let mut pair = Pair::new(&Config { max_buffered_bytes: 8 * MIB, ..Config::default() });
    let _other_account = fill_pool(&pair.receiver, Pool::Arguments);
    pair.sender.send_payload(&mut pair.receiver, PayloadKind::Arguments, 1, MIB);
    pair.send_result(900 * KIB);
    pair.advance_time(SECOND);
    assert_eq!(pair.receiver.payload_lengths, [900 * KIB]);
}

#[test]
fn reject_the_reopening_of_a_payload_that_was_not_preempted() {
    let mut pair = Pair::new(&Config::default());
    pair.send_result(MIB);
    let mut reopen = |channel| {
        pair.receiver.apply(|streams, context| streams.handle_frame(context, StreamFrame::Reopen(ChannelId(channel))))
    };
    assert_eq!([reopen(1).is_ok(), reopen(2).is_ok()], [false, true]);
}

#[test]
fn keep_a_result_beyond_its_timeout_only_while_other_waiters_get_memory() {
    for is_served in [true, false] {
        let mut pair = Pair::new(&Config { max_buffered_bytes: 8 * MIB, ..Config::default() });
        let other_account = fill_pool(&pair.receiver, Pool::Results);
        pair.send_result(MIB);
        for _ in 0..6 {
            pair.advance_time(TIMEOUT / 2);
            if is_served {
                serve_other_waiter(&pair.receiver, Pool::Results);
            }
        }
        assert_eq!((pair.receiver.account.total(), pair.receiver.payload_lengths.len()), (0, 0));
        drop(other_account);
        pair.advance_time(SECOND);
        match is_served {
            true => assert_eq!(pair.receiver.payload_lengths, [MIB]),
            false => assert!(pair.receiver.errors[0].to_string().contains("max_buffered_bytes = 8388608")),
        }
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
        PayloadKind::Result | PayloadKind::ReservedResult => pair.send_result(MIB),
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

/// Returns the sessions of one node, of which the first is idle. The others each have one result of 256 KiB under way or
/// waiting, and together fill the node.
fn fill_node_with_results(config: &Config, quota: &Quota) -> Vec<Pair> {
    let mut pairs = Vec::from_iter((0..20).map(|_| Pair::new(config)));
    pairs.iter_mut().for_each(|pair| pair.receiver.account.set_quota(quota));
    pairs[1..].iter_mut().for_each(start_slow_result);
    pairs
}

fn start_slow_result(pair: &mut Pair) {
    (pair.sender.segment_budget, pair.sender.link.is_peer_congested) = (0, true);
    pair.send_result(256 * KIB);
    pair.exchange_frames();
}

/// Completes one result of each session that has one under way, and replaces it at once. Returns their number.
fn replace_results(pairs: &mut [Pair]) -> usize {
    let mut result_count = 0;
    for index in 1..pairs.len() {
        if pairs[index].receiver.account.total() > 0 {
            pairs[index].sender.segment_budget = usize::MAX;
            pairs[index].exchange_frames();
            start_slow_result(&mut pairs[index]);
            result_count += 1;
        }
        pairs.iter_mut().for_each(|pair| pair.advance_time(SECOND / 20));
    }
    result_count
}

#[test]
fn receive_arguments_while_later_results_keep_the_node_full() {
    for length in [256 * KIB, MIB] {
        let config = Config { max_buffered_bytes: 4 * MIB, ..Config::default() };
        let mut pairs = fill_node_with_results(&config, &Quota::new(&config));
        let count_holders = |pairs: &[Pair]| pairs.iter().filter(|pair| pair.receiver.account.total() > 0).count();
        assert_eq!(count_holders(&pairs), 14);
        let Pair { sender, receiver } = &mut pairs[0];
        sender.link.is_peer_congested = true;
        sender.send_payload(receiver, PayloadKind::Arguments, 1, length);
        replace_results(&mut pairs);
        assert!(pairs[0].receiver.payload_lengths == [length], "results have overtaken the arguments");
        replace_results(&mut pairs);
        assert_eq!(count_holders(&pairs), 14, "the room was not freed");
    }
}

#[test]
fn keep_the_reserve_for_results_while_arguments_wait_for_running_calls() {
    let config = Config { max_buffered_bytes: 16 * MIB, ..Config::default() };
    let quota = Quota::new(&config);
    let mut other_account = MemoryAccount::new(&quota);
    other_account.set(Category::IncomingCalls, 14 * MIB);
    let mut pairs = fill_node_with_results(&config, &quota);
    let result_count = replace_results(&mut pairs);
    let Pair { sender, receiver } = &mut pairs[0];
    sender.send_payload(receiver, PayloadKind::Arguments, 1, MIB);
    assert_eq!([(); 3].map(|()| replace_results(&mut pairs)), [result_count; 3]);
    assert!(result_count >= 6 && pairs[0].receiver.payload_lengths.is_empty());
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
fn receive_arguments_that_do_not_fit_beside_those_to_the_same_peer() {
    [400 * KIB, 800 * KIB].into_iter().for_each(exchange_arguments);
}

#[test]
fn count_a_wait_whose_reports_arrive_together_after_a_partition() {
    let mut pair = Pair::new(&Config::default());
    pair.open_stream(TIMEOUT);
    pair.advance_time(25 * SECOND);
    for duration in [2 * SECOND, 20 * SECOND, 20 * SECOND] {
        for (side, is_sender) in [(&mut pair.sender, false), (&mut pair.receiver, true)] {
            let frame = StreamFrame::Queued { first_channel: ChannelId(1), count: 1, is_sender, duration };
            side.apply(|streams, context| streams.handle_frame(context, frame)).unwrap();
        }
    }
    pair.advance_time(24 * SECOND);
    assert_eq!(pair.receiver.errors, []);
    pair.advance_time(SECOND);
    assert_eq!(pair.receiver.errors, [StreamError::Timeout { timeout: TIMEOUT }]);
}
