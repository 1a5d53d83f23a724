//! Discovery of the datagram size.

use super::exchange::{Exchange, HOST};

const REPLY_BYTES: usize = 8000;

/// Makes enough calls for one probe.
fn create_probed_exchange(max_path_bytes: usize) -> Exchange {
    let mut exchange = Exchange::new(REPLY_BYTES);
    exchange.max_path_bytes = max_path_bytes;
    (0..20).for_each(|_| exchange.call_and_run(3));
    exchange
}

#[test]
fn send_a_large_reply_in_one_datagram_after_a_probe() {
    let mut exchange = create_probed_exchange(9000);
    exchange.datagram_count = 0;
    exchange.call_and_run(3);
    assert_eq!((exchange.datagram_count, exchange.received_bytes[0]), (2, 21 * REPLY_BYTES));
}

#[test]
fn lose_only_a_few_probes_on_an_ordinary_path() {
    let mut exchange = create_probed_exchange(1400);
    (20..1000).for_each(|_| exchange.call_and_run(3));
    assert_eq!((exchange.oversized_count, exchange.received_bytes[0]), (3, 1000 * REPLY_BYTES));
}

#[test]
fn return_to_the_base_size_when_the_path_changes() {
    let mut exchange = create_probed_exchange(9000);
    exchange.max_path_bytes = 1400;
    exchange.call_and_run(60);
    assert_eq!((exchange.oversized_count, exchange.received_bytes[0]), (1, 21 * REPLY_BYTES));
}

#[test]
fn unblock_an_idle_path_that_returns_with_a_smaller_mtu() {
    let mut exchange = create_probed_exchange(9000);
    exchange.run_for(2000);
    for (max_path_bytes, duration_ms, is_blocked) in [(0, 40_000, true), (1400, 20_000, false)] {
        exchange.max_path_bytes = max_path_bytes;
        exchange.run_for(duration_ms);
        let host = &exchange.transports[HOST];
        let path = &host.sessions[&exchange.ids[HOST]].datagram;
        assert_eq!((path.is_blocked, path.size.get_bytes(&host.context.config)), (is_blocked, 1400));
    }
}
