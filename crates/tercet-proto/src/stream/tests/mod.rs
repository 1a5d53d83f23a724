//! Credit, memory and timeouts of streams and payloads.

mod cpu_limit;
mod scheduling;
pub(super) mod support;
mod waiting;

use std::task::Poll::{Pending, Ready};

use self::support::{Pair, TIMEOUT, fill_pool, serve_other_waiter};
use super::*;
use crate::config::MIB;
use crate::memory::{Category, MemoryAccount, Pool};
use crate::packet::ChannelId;
use crate::{Config, QueueTimeout};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn deliver_a_small_stream_without_a_round_trip_and_free_everything() {
    let mut pair = Pair::new(&Config::default());
    let (writer, reader) = pair.open_stream(TIMEOUT);
    assert_eq!(pair.sender.write(writer, 10_000), 10_000);
    pair.sender.apply(|streams, context| {
        streams.finish(context, writer);
        streams.close(context, writer);
    });
    pair.sender.deliver_to(&mut pair.receiver);
    assert_eq!([(); 3].map(|()| pair.receiver.read(reader)), [10_000, 0, 0].map(|length| Ready(Ok(length))));
    pair.receiver.table.close(reader);
    pair.exchange_frames();
    for side in [pair.sender, pair.receiver] {
        assert_eq!((side.table.len(), side.account.total(), side.streams.next_deadline()), (0, 0, None));
    }
}

#[test]
fn reserve_almost_nothing_for_a_slow_stream() {
    let mut pair = Pair::new(&Config::default());
    let (writer, reader) = pair.open_stream(TIMEOUT);
    for _ in 0..2000 {
        assert_eq!(pair.sender.write(writer, 100), 100);
        pair.advance_time(SECOND);
        assert_eq!([(); 2].map(|()| pair.receiver.read(reader)), [Ready(Ok(100)), Pending]);
        assert!(pair.receiver.quota.count_committed_bytes() <= MIN_WINDOW_BYTES);
    }
}

#[test]
fn grow_a_window_with_use_and_take_it_back_when_unused() {
    let mut pair = Pair::new(&Config::default());
    let stream = pair.open_stream(TIMEOUT);
    for _ in 0..2 {
        assert!(pair.transfer_bytes(stream, 20) > 8 * MIB);
        assert!(pair.receiver.quota.count_committed_bytes() >= MIB - MIN_WINDOW_BYTES);
        pair.advance_time(5 * SECOND);
        assert!(pair.receiver.quota.count_committed_bytes() <= MIN_WINDOW_BYTES);
    }
    assert_eq!(pair.sender.poll_capacity(stream.0), Ready(MIN_WINDOW_BYTES));
}

#[test]
fn start_with_a_large_window_only_after_a_reader_has_used_one() {
    let mut pair = Pair::new(&Config::default());
    for expected in [400 * KIB..600 * KIB, MIB..usize::MAX] {
        let (writer, reader) = pair.open_stream(TIMEOUT);
        assert_eq!((pair.sender.write(writer, MIB), pair.receiver.read(reader)), (64 * KIB, Pending));
        pair.exchange_frames();
        let byte_count = pair.receiver.quota.count_committed_bytes();
        assert!(expected.contains(&byte_count), "byte_count={byte_count}");
        pair.transfer_bytes((writer, reader), 5);
        pair.receiver.apply(|streams, context| streams.close(context, reader));
        pair.exchange_frames();
    }
}

#[test]
fn let_two_writers_claim_capacity_and_the_next_once_a_source_is_pending() {
    let mut pair = Pair::new(&Config::default());
    let writers = [(); 3].map(|()| pair.open_stream(TIMEOUT).0);
    for index in 1..=3 {
        let frame = StreamFrame::Credit { channel: ChannelId(index), limit: u64::MAX };
        pair.sender.apply(|streams, context| streams.handle_frame(context, frame)).unwrap();
    }
    pair.exchange_frames();
    assert_eq!(writers.map(|writer| pair.sender.poll_capacity(writer).is_ready()), [true, true, false]);
    pair.sender.apply(|streams, context| streams.reserve(context, writers[0], 1000));
    pair.exchange_frames();
    assert_eq!(pair.sender.table.pop_ready(), Some(writers[2]));
    assert_eq!(pair.sender.account.total(), 1000 + 3 * STREAM_OVERHEAD_BYTES);
}

#[test]
fn send_a_stream_beside_any_number_of_pending_reads_within_the_memory_limit() {
    let config = Config::default();
    let mut pair = Pair::new(&config);
    for index in 1..=500 {
        let (writer, _) = pair.open_stream(Duration::MAX);
        let frame = StreamFrame::Credit { channel: ChannelId(index), limit: u64::MAX };
        pair.sender.apply(|streams, context| streams.handle_frame(context, frame)).unwrap();
        pair.exchange_frames();
        let Ready(capacity) = pair.sender.poll_capacity(writer) else { panic!("stream {index} has no capacity") };
        pair.sender.apply(|streams, context| streams.reserve(context, writer, capacity));
    }
    let stream = pair.open_stream(TIMEOUT);
    assert!(pair.transfer_bytes(stream, 20) >= 10 * MIN_WINDOW_BYTES);
    let total = pair.sender.account.total();
    assert!(total <= config.max_buffered_bytes_per_peer, "total={total}");
}

#[test]
fn hold_no_buffers_for_unread_streams_and_let_any_of_them_be_read() {
    const STREAM_COUNT: usize = 2000;
    let mut pair = Pair::new(&Config::default());
    let streams: Vec<_> = (0..STREAM_COUNT).map(|_| pair.open_stream(TIMEOUT)).collect();
    let written_bytes: usize = streams.iter().map(|&(writer, _)| pair.sender.write(writer, MIB)).sum();
    pair.exchange_frames();
    assert!(written_bytes <= INITIAL_CREDIT_BYTES);
    assert_eq!(pair.receiver.account.total(), written_bytes + STREAM_COUNT * STREAM_OVERHEAD_BYTES);
    assert!(pair.transfer_bytes(streams[STREAM_COUNT - 1], 10) > 2 * MIB);
}

#[test]
fn bound_the_buffers_of_abandoned_streams_without_blocking_a_reader() {
    let mut pair = Pair::new(&Config { max_buffered_bytes_per_peer: 4 * MIB, ..Config::default() });
    for _ in 0..100 {
        let stream = pair.open_stream(TIMEOUT);
        assert!(pair.transfer_bytes(stream, 3) > 0);
        while pair.sender.write(stream.0, MIB) > 0 {
            pair.exchange_frames();
        }
    }
    assert!(pair.receiver.account.total() <= 6 * MIB, "total = {}", pair.receiver.account.total());
}

#[test]
fn grant_large_windows_in_order_while_earlier_ones_are_used() {
    let mut pair = Pair::new(&Config { max_buffered_bytes_per_peer: 4 * MIB, ..Config::default() });
    pair.sender.link.is_peer_congested = true;
    let streams = [(); 40].map(|()| pair.open_stream(TIMEOUT));
    for (writer, reader) in streams {
        assert_eq!((pair.sender.poll_capacity(writer), pair.receiver.read(reader)), (Pending, Pending));
        // A writer that does not wait claims no capacity.
        pair.sender.table.wake(writer);
    }
    for (writer, _) in streams {
        pair.advance_time(Duration::from_millis(5));
        assert_eq!(pair.sender.poll_capacity(writer), Ready(256 * KIB));
        pair.sender.apply(|streams, context| streams.close(context, writer));
    }
}

#[test]
fn keep_the_initial_credit_in_use_until_a_window_covers_its_bytes() {
    let mut pair = Pair::new(&Config { max_buffered_bytes_per_peer: 64 * KIB, ..Config::default() });
    for _ in 0..100 {
        let (writer, reader) = pair.open_stream(TIMEOUT);
        assert_eq!(pair.receiver.read(reader), Pending);
        pair.sender.write(writer, MIB);
        pair.exchange_frames();
    }
    assert!(pair.receiver.account.total() <= MIB, "total = {}", pair.receiver.account.total());
}

#[test]
fn never_time_out_a_reader_of_1_kb_per_second() {
    let mut pair = Pair::new(&Config::default());
    let (writer, reader) = pair.open_stream(TIMEOUT);
    for _ in 0..300 {
        pair.sender.write(writer, MIB);
        pair.exchange_frames();
        if let Ready(length) = pair.receiver.read(reader) {
            pair.advance_time(Duration::from_millis(length.unwrap() as u64));
        }
    }
    assert!(pair.sender.link.now > Time::ZERO + 3000 * SECOND && pair.sender.errors.is_empty());
}

#[test]
fn time_out_a_quiet_stream_unless_it_has_no_timeout() {
    let mut pair = Pair::new(&Config::default());
    let readers = [TIMEOUT, Duration::MAX].map(|timeout| pair.open_stream(timeout).1);
    pair.advance_time(TIMEOUT - SECOND);
    assert_eq!(readers.map(|reader| pair.receiver.read(reader)), [Pending, Pending]);
    pair.advance_time(SECOND);
    assert_eq!(pair.receiver.read(readers[0]), Ready(Err(StreamError::Timeout { timeout: TIMEOUT })));
    pair.advance_time(Duration::from_hours(1000));
    assert_eq!(pair.receiver.read(readers[1]), Pending);
}

#[test]
fn suspend_the_timeout_behind_a_progressing_stream_up_to_the_bound() {
    let timeout = 200 * SECOND;
    let mut pair = Pair::new(&Config { stream_queue_timeout: timeout, ..Config::default() });
    let [first, _queued] = [(); 2].map(|()| pair.open_stream(TIMEOUT));
    for _ in 0..20 {
        assert_eq!(pair.sender.errors, []);
        pair.transfer_bytes(first, 2);
        pair.advance_time(10 * SECOND);
    }
    assert_eq!(pair.sender.errors, [StreamError::Queued(QueueTimeout { timeout, limit: None })]);
}

#[test]
fn suspend_the_timeout_during_a_wait_at_the_peer_and_then_name_the_limit() {
    let (timeout, limit) = (200 * SECOND, None);
    let mut pair = Pair::new(&Config { stream_queue_timeout: timeout, ..Config::default() });
    pair.open_stream(TIMEOUT);
    pair.report_wait(timeout - SECOND);
    assert_eq!(pair.sender.errors, []);
    pair.advance_time(SECOND);
    assert_eq!(pair.sender.errors, [StreamError::Queued(QueueTimeout { timeout, limit })]);
}

#[test]
fn extend_the_timeout_only_by_the_length_of_a_wait_at_the_peer() {
    let mut pair = Pair::new(&Config::default());
    pair.open_stream(TIMEOUT);
    for (is_waiting, seconds) in [(false, 20), (true, 50), (false, 9), (false, 1)] {
        assert_eq!(pair.sender.errors, []);
        if is_waiting { pair.report_wait(seconds * SECOND) } else { pair.advance_time(seconds * SECOND) }
    }
    assert_eq!(pair.sender.errors, [StreamError::Timeout { timeout: TIMEOUT }]);
}

#[test]
fn let_only_the_first_of_a_series_of_payloads_wait_for_credit() {
    let mut pair = Pair::new(&Config::default());
    for (length, expected_count) in [(100 * KIB, 1), (MIB, 1), (MIB, 3)] {
        pair.send_result(length);
        pair.sender.deliver_to(&mut pair.receiver);
        assert_eq!(pair.receiver.payload_lengths.len(), expected_count);
        pair.exchange_frames();
    }
    pair.advance_time(3 * SECOND);
    assert_eq!(pair.receiver.quota.count_committed_bytes(), 0);
}

#[test]
fn let_payloads_wait_beyond_their_timeout_while_other_waiters_get_memory() {
    let mut pair = Pair::new(&Config { max_buffered_bytes: 8 * MIB, ..Config::default() });
    let other_account = fill_pool(&pair.receiver, Pool::Arguments);
    (0..20).for_each(|_| pair.sender.send_payload(&mut pair.receiver, PayloadKind::Arguments, 1, MIB));
    for _ in 0..6 {
        pair.advance_time(TIMEOUT / 2);
        serve_other_waiter(&pair.receiver, Pool::Arguments);
    }
    assert_eq!(pair.receiver.account.total(), 0);
    drop(other_account);
    pair.advance_time(SECOND);
    assert_eq!(pair.receiver.payload_lengths, [MIB; 20]);
}

#[test]
fn refuse_payloads_by_name_if_the_calls_behind_them_hold_the_memory() {
    let mut pair = Pair::new(&Config { max_buffered_bytes: 8 * MIB, ..Config::default() });
    pair.receiver.account.set(Category::IncomingCalls, 4 * MIB);
    (0..3).for_each(|_| pair.sender.send_payload(&mut pair.receiver, PayloadKind::Arguments, 1, MIB));
    pair.advance_time(TIMEOUT + SECOND);
    assert_eq!(pair.sender.errors.len(), 3);
    assert!(pair.sender.errors[0].to_string().contains("max_buffered_bytes = 8388608"));
}

#[test]
fn abort_only_the_results_beyond_the_limit_of_a_suspect_peer() {
    let mut pair = Pair::new(&Config::default());
    (0..100).for_each(|_| pair.send_result(MIB));
    pair.sender.link.is_suspect = true;
    pair.sender.apply(Streams::advance);
    assert_eq!(pair.sender.account.total(), 32 * MIB);
    pair.exchange_frames();
    assert_eq!((pair.receiver.payload_lengths.len(), pair.receiver.errors.len()), (32, 68));
    assert!(pair.receiver.errors[0].to_string().contains("max_buffered_bytes_per_peer"));
}

#[test]
fn free_the_unfilled_payloads_of_a_suspect_peer_under_pressure_and_still_complete_them() {
    let mut pair = Pair::new(&Config { max_buffered_bytes: 8 * MIB, ..Config::default() });
    let mut other_account = MemoryAccount::new(&pair.receiver.quota);
    other_account.set(Category::IncomingCalls, 5 * MIB);
    pair.send_result(MIB);
    pair.sender.deliver_to(&mut pair.receiver);
    assert_eq!(pair.receiver.account.total(), MIB);
    pair.receiver.link.is_suspect = true;
    pair.receiver.link.now = pair.receiver.link.now + 3 * SECOND;
    pair.receiver.apply(Streams::advance);
    assert_eq!(pair.receiver.account.total(), 0);
    pair.receiver.link.is_suspect = false;
    pair.exchange_frames();
    assert_eq!(pair.receiver.payload_lengths, [MIB]);
}

#[test]
fn reject_data_beyond_any_credit_and_bound_data_beyond_the_initial_credit() {
    let mut pair = Pair::new(&Config { max_buffered_bytes_per_peer: MIB, ..Config::default() });
    for index in 1..100 {
        pair.open_stream(TIMEOUT);
        let bytes = vec![0; INITIAL_CREDIT_BYTES / 2].into();
        pair.receiver.apply(|streams, context| streams.handle_data(context, ChannelId(index), bytes)).unwrap();
    }
    pair.exchange_frames();
    assert!(pair.receiver.account.total() < MIB + 256 * KIB);
    assert!(pair.receiver.apply(|streams, context| streams.handle_data(context, ChannelId(1), "x".into())).is_err());
}
