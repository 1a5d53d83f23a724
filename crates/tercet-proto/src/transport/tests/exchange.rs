//! A caller and a host that exchange datagrams in steps of a millisecond.

use super::*;

const CALLER: usize = 0;
pub const HOST: usize = 1;

/// A session whose host answers each call with `reply_bytes`.
pub struct Exchange {
    pub transports: [Transport; 2],
    pub ids: [SessionId; 2],
    reply_bytes: usize,
    pub received_bytes: [usize; 2],
    pub datagram_count: usize,
    /// The indexes of the datagrams to drop, counting both directions.
    pub lost_indexes: Vec<usize>,
    /// Larger datagrams are dropped and counted.
    pub max_path_bytes: usize,
    pub oversized_count: usize,
}

impl Exchange {
    pub fn new(reply_bytes: usize) -> Self {
        let [mut caller, mut host] = [1, 2].map(create_transport);
        let ids = establish_session(&mut caller, &mut host).into();
        Self {
            transports: [caller, host],
            ids,
            reply_bytes,
            received_bytes: [0; 2],
            datagram_count: 0,
            lost_indexes: Vec::new(),
            max_path_bytes: usize::MAX,
            oversized_count: 0,
        }
    }

    pub fn call_and_run(&mut self, duration_ms: u64) {
        self.transports[CALLER].write_message(self.ids[CALLER], |output| output.extend(b"call"));
        self.run_for(duration_ms);
    }

    pub fn run_for(&mut self, duration_ms: u64) {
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
            if datagram.len() > self.max_path_bytes {
                self.oversized_count += 1;
            } else if !self.lost_indexes.contains(&self.datagram_count) {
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

    pub fn count_unacknowledged_bytes(&self) -> usize {
        self.transports[HOST].get_buffer_usage(self.ids[HOST]).message_bytes
    }
}
