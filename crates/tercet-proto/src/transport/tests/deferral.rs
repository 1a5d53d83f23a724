//! Deferred acknowledgements.

use super::*;

const CALLER: usize = 0;
const HOST: usize = 1;

/// A session whose host answers each call with `reply_bytes`.
struct Exchange {
    transports: [Transport; 2],
    ids: [SessionId; 2],
    reply_bytes: usize,
    received_bytes: [usize; 2],
    datagram_count: usize,
    /// The indexes of the datagrams to drop, counting both directions.
    lost_indexes: Vec<usize>,
}

impl Exchange {
    fn new(reply_bytes: usize) -> Self {
        let [mut caller, mut host] = [1, 2].map(create_transport);
        let ids = establish_session(&mut caller, &mut host).into();
        Self {
            transports: [caller, host],
            ids,
            reply_bytes,
            received_bytes: [0; 2],
            datagram_count: 0,
            lost_indexes: Vec::new(),
        }
    }

    fn call_and_run(&mut self, duration_ms: u64) {
        self.transports[CALLER].write_message(self.ids[CALLER], |output| output.extend(b"call"));
        self.run_for(duration_ms);
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            for transport in &mut self.transports {
                transport.set_time(transport.context.now + Duration::from_millis(1));
                transport.handle_timeout();
            }
            self.deliver_datagrams(CALLER, HOST);
            self.deliver_datagrams(HOST, CALLER);
        }
    }

    fn deliver_datagrams(&mut self, sender: usize, receiver: usize) {
        let mut datagram = Vec::new();
        while self.transports[sender].poll_datagram(&mut datagram, 1).is_some() {
            if !self.lost_indexes.contains(&self.datagram_count) {
                self.transports[receiver].handle_datagram(ADDRESS, &mut datagram);
            }
            self.datagram_count += 1;
            datagram.clear();
        }
        while let Some(event) = self.transports[receiver].poll_event() {
            let TransportEvent::Data { session, bytes, .. } = event else { continue };
            self.received_bytes[receiver] += bytes.len();
            if receiver == HOST {
                self.transports[HOST].write_message(session, |output| output.extend(vec![0; self.reply_bytes]));
            }
        }
    }

    fn count_unacknowledged_bytes(&self) -> usize {
        self.transports[HOST].get_buffer_usage(self.ids[HOST]).message_bytes
    }
}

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
