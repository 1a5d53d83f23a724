//! Deferred acknowledgements.

use super::exchange::{Exchange, HOST};
use super::*;

#[test]
fn use_two_datagrams_for_each_sparse_call_and_one_final_acknowledgement() {
    let mut exchange = Exchange::new(100);
    (0..10).for_each(|_| exchange.call_and_run(300));
    assert_eq!((exchange.datagram_count, exchange.count_unacknowledged_bytes()), (20, 100));
    exchange.run_for(2000);
    assert_eq!((exchange.datagram_count, exchange.count_unacknowledged_bytes()), (21, 0));
}

#[test]
fn repair_any_lost_datagram_without_waiting_for_the_deferral() {
    for reply_bytes in (1..8000).step_by(37) {
        for lost_offset in 0..=reply_bytes / 1200 + 1 {
            let mut exchange = Exchange::new(reply_bytes);
            (0..2).for_each(|_| exchange.call_and_run(3));
            exchange.lost_indexes = vec![exchange.datagram_count + lost_offset];
            exchange.call_and_run(60);
            assert_eq!(exchange.received_bytes, [3 * reply_bytes, 12], "lost_offset={lost_offset}");
        }
    }
}

#[test]
fn close_without_waiting_for_the_deferral() {
    let mut exchange = Exchange::new(100);
    exchange.call_and_run(5);
    exchange.transports[HOST].close_session(exchange.ids[HOST], SessionError::Shutdown);
    exchange.run_for(5);
    assert!(exchange.transports.iter().all(Transport::is_empty));
}

#[test]
fn repair_any_three_lost_datagrams_without_waiting_for_the_deferral() {
    for loss_mask in (0u32..1 << 9).filter(|mask| mask.count_ones() <= 3) {
        let mut exchange = Exchange::new(2000);
        (0..2).for_each(|_| exchange.call_and_run(3));
        let lost_offsets = (0..9).filter(|offset| loss_mask >> offset & 1 == 1);
        exchange.lost_indexes = lost_offsets.map(|offset| exchange.datagram_count + offset).collect();
        exchange.call_and_run(250);
        assert_eq!(exchange.received_bytes, [6000, 12], "loss_mask={loss_mask:#b}");
    }
}
