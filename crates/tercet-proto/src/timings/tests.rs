use std::time::Duration;

use super::TimingPhase::{Admission, Fence, Handler, Handshake, Network, Queue};
use super::*;
use crate::Time;
use crate::link::ChannelKey;
use crate::packet::ChannelId;
use crate::wire::Wire;

const SECOND: Duration = Duration::from_secs(1);

/// Decodes a report of which each of the `field_count` durations is the greatest possible.
fn decode_excessive_report<T: for<'a> Wire<'a>>(field_count: usize) -> T {
    T::decode_exact(&u64::MAX.encode_to_vec().repeat(field_count)).unwrap()
}

#[test]
fn limit_the_report_of_a_host_to_the_time_since_the_call_was_sent() {
    let mut clock = CallClock::new(Time::ZERO);
    clock.record_transmission(Time::ZERO + SECOND);
    clock.record_report(Some(decode_excessive_report(3)));
    let expected = Timings::from_iter([(Admission, SECOND), (Handler, 2 * SECOND)]);
    assert_eq!(clock.compute_timings(Time::ZERO + 3 * SECOND, None), expected);
}

#[test]
fn count_a_first_calls_wait_in_the_socket_as_queue_and_not_as_fence() {
    let [arrived_at, read_at, opened_at, started_at] = [1, 5, 7, 8].map(|seconds| Time::ZERO + seconds * SECOND);
    let (mut host, mut caller) = (RequestClock::new(read_at, &ThrottleClock::ZERO), CallClock::new(arrived_at));
    host.record_opening(opened_at);
    host.record_start(started_at);
    caller.record_transmission(arrived_at);
    caller.record_report(Some(host.create_report(arrived_at, started_at)));
    let expected = Timings::from_iter([(Fence, 2 * SECOND), (Queue, 5 * SECOND)]);
    assert_eq!(caller.compute_timings(started_at, None), expected);
}

#[test]
fn limit_the_report_of_a_confirmation_to_the_handoff() {
    let mut clock = HandoffClock::default();
    clock.record_start(Time::ZERO);
    clock.record_route(Time::ZERO + SECOND, true);
    clock.record_report(Some(Duration::from_micros(u64::MAX - 1)));
    clock.record_confirmation(Time::ZERO + 2 * SECOND);
    assert_eq!(clock.record_end(Time::ZERO + 2 * SECOND), Some(Timings::from_iter([(Fence, 2 * SECOND)])));
}

#[test]
fn limit_the_report_of_a_sender_to_the_wait_of_the_reader() {
    let (mut clocks, key) = (StreamClocks::default(), ChannelKey::Recv(ChannelId(1)));
    clocks.insert(key, false, Time::ZERO);
    clocks.record_wait(key, true, Time::ZERO + SECOND);
    clocks.record_report(key, decode_excessive_report(2));
    let expected = Timings::from_iter([(TimingPhase::Reader, SECOND), (Admission, 2 * SECOND)]);
    assert_eq!(clocks.remove(key, Time::ZERO + 3 * SECOND), Some((expected, false)));
}

#[test]
fn count_a_writers_wait_for_cpu_time_as_admission() {
    let (mut clocks, key) = (StreamClocks::default(), ChannelKey::Send(ChannelId(1)));
    clocks.insert(key, false, Time::ZERO);
    // The writer waits for 1 s with its capacity, and then for 2 s with a pending source.
    clocks.record_capacity(key, true, Time::ZERO);
    clocks.record_capacity(key, true, Time::ZERO + SECOND);
    clocks.record_wait(key, false, Time::ZERO + SECOND);
    clocks.record_capacity(key, true, Time::ZERO + 3 * SECOND);
    let expected = Timings::from_iter([(Admission, SECOND), (TimingPhase::Source, 2 * SECOND)]);
    assert_eq!(clocks.compute_timings(key, Time::ZERO + 3 * SECOND), Some(expected));
}

#[test]
fn display_the_phases_that_took_time() {
    let timings = Timings::from_iter([(Network, SECOND / 100), (Handshake, 2 * SECOND)]);
    assert_eq!(timings.to_string(), "2.01s (handshake 2.00s, network 10.00ms)");
    assert_eq!((timings.find_longest(), Timings::default().find_longest()), (Some(Handshake), None));
}

#[test]
fn count_the_phase_of_a_later_release_as_unknown() {
    let timings: Timings = toml::from_str("fence_us = 1000000\nlater_us = 2000000").unwrap();
    assert_eq!(timings, Timings::from_iter([(Fence, SECOND), (TimingPhase::Unknown, 2 * SECOND)]));
}
