//! Discovery of the datagram size.

use super::exchange::Exchange;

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
