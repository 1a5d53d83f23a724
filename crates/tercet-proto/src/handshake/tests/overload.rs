//! More first messages than a host's queue holds.

use super::*;
use crate::handshake::responder::MAX_IMMEDIATE_RESUMPTIONS;

const CAPACITY: usize = 4;
const SECOND: Duration = Duration::from_secs(1);

struct Stampede {
    host: TestNode,
    initiators: Vec<TestNode>,
}

impl Stampede {
    fn new(initiator_count: usize) -> Self {
        let config = Config { max_queued_handshakes: CAPACITY, ..Config::default() };
        let initiators = (1..=initiator_count as u8).map(TestNode::new).collect();
        Self { host: TestNode::with_settings(0, config, |_| ()), initiators }
    }

    fn connect_all(&mut self) {
        self.initiators.iter_mut().for_each(|initiator| _ = initiator.connect(&self.host));
        self.deliver_packets();
    }

    /// Runs no job of the host. An initiator ignores the packets of other sessions.
    fn deliver_packets(&mut self) {
        for _ in 0..3 {
            for initiator in &mut self.initiators {
                initiator.run_jobs();
                initiator.packets.drain(..).for_each(|(_, packet)| self.host.receive_packet(&packet));
            }
            self.host.collect_outputs();
            for (_, packet) in self.host.packets.drain(..) {
                self.initiators.iter_mut().for_each(|initiator| initiator.receive_packet(&packet));
            }
        }
    }

    /// Lets the host run one job in each `interval`.
    fn serve_handshakes(&mut self, step_count: usize, interval: Duration) {
        for _ in 0..step_count {
            self.initiators.iter_mut().chain([&mut self.host]).for_each(|node| node.advance_time(interval));
            if let Some(job) = self.host.poll_job() {
                self.host.finish_job(job.run());
            }
            self.deliver_packets();
        }
    }

    fn list_served_indexes(&self) -> Vec<usize> {
        let find_index =
            |session: &Agreement| self.initiators.iter().position(|node| node.node_id() == session.node_id);
        self.host.sessions.iter().filter_map(find_index).collect()
    }
}

#[test]
fn serve_deferred_initiators_in_order_without_idle_time_at_any_speed() {
    for interval in [0, 1000, 300_000].map(Duration::from_micros) {
        let mut stampede = Stampede::new(30);
        stampede.connect_all();
        assert_eq!(stampede.host.counters.handshakes_deferred, 26);
        stampede.serve_handshakes(30, interval);
        assert_eq!(stampede.list_served_indexes(), Vec::from_iter(0..30), "interval={interval:?}");
        stampede.host.advance_time(11 * SECOND);
        assert_eq!(stampede.host.responder.next_deadline(), None);
    }
}

#[test]
fn invite_further_initiators_in_place_of_those_that_have_given_up() {
    let mut stampede = Stampede::new(12);
    stampede.connect_all();
    stampede.initiators[4..10].iter_mut().for_each(|initiator| initiator.initiators.clear());
    stampede.serve_handshakes(40, Duration::from_millis(1));
    assert_eq!(stampede.list_served_indexes(), [0, 1, 2, 3, 10, 11]);
}

#[test]
fn return_without_an_invitation() {
    let mut stampede = Stampede::new(5);
    stampede.connect_all();
    assert_eq!(stampede.host.run_jobs(), CAPACITY);
    stampede.host.packets.clear();
    stampede.serve_handshakes(14, SECOND / 10);
    assert_eq!(stampede.list_served_indexes(), [0, 1, 2, 3, 4]);
}

#[test]
fn invite_an_initiator_three_times_if_the_host_has_room() {
    let mut stampede = Stampede::new(5);
    stampede.connect_all();
    assert_eq!(stampede.host.run_jobs(), CAPACITY);
    (0..1000).for_each(|_| stampede.host.advance_time(SECOND / 100));
    let is_retry = |packet: &[u8]| matches!(Header::decode(&mut &packet[..]), Ok(Header::Retry(_)));
    assert_eq!(stampede.host.packets.iter().filter(|(_, packet)| is_retry(packet)).count(), 3);
    stampede.host.advance_time(2 * SECOND);
    assert_eq!(stampede.host.responder.next_deadline(), None);
}

#[test]
fn repeat_a_first_message_that_is_lost_after_a_long_delay() {
    let [host, mut initiator] = [1, 2].map(TestNode::new);
    let retry = packet::Retry::new(&CREDENTIAL_KEY, initiator.connect(&host), Time::ZERO, 100 * SECOND);
    initiator.take_packet();
    initiator.receive_packet(&Header::Retry(retry).encode_to_vec());
    (0..90).for_each(|_| initiator.advance_time(SECOND / 10));
    assert_eq!(initiator.packets.len(), 2);
}

#[test]
fn return_before_the_own_deadline_whatever_the_hosts_delay() {
    for (source, expected_ms) in
        [(Source::datagram(ADDRESS), 7500), (Source::connection(ADDRESS, ConnectionId(0)), 2500)]
    {
        let [host, mut initiator] = [1, 2].map(TestNode::new);
        let retry = packet::Retry::new(&CREDENTIAL_KEY, initiator.connect(&host), Time::ZERO, 100 * SECOND);
        initiator.take_packet();
        initiator.receive_packet_from(source, &Header::Retry(retry).encode_to_vec());
        assert_eq!(initiator.next_deadline(), Some(Time::ZERO + Duration::from_millis(expected_ms)));
    }
}

#[test]
fn share_the_host_between_classes_that_both_have_deferred_initiators() {
    let mut stampede = Stampede::new(60);
    let later_initiators = stampede.initiators.split_off(50);
    stampede.connect_all();
    for mut initiator in later_initiators {
        initiator.credential.identifier = vec![1];
        initiator.connect(&stampede.host);
        stampede.initiators.push(initiator);
    }
    stampede.deliver_packets();
    stampede.serve_handshakes(22, Duration::from_millis(1));
    assert_eq!(stampede.list_served_indexes().into_iter().filter(|&index| index >= 50).count(), 10);
}

#[test]
fn queue_and_defer_a_burst_of_resumptions_without_losing_a_ticket() {
    let initiator_count = MAX_IMMEDIATE_RESUMPTIONS + 10;
    let mut stampede = Stampede::new(initiator_count);
    stampede.initiators.iter_mut().for_each(|initiator| _ = run_handshake(initiator, &mut stampede.host));
    stampede.connect_all();
    let counters = &stampede.host.counters;
    assert_eq!((counters.handshakes_resumed as usize, counters.handshakes_deferred), (MAX_IMMEDIATE_RESUMPTIONS, 6));
    stampede.serve_handshakes(10, Duration::from_millis(1));
    let counters = &stampede.host.counters;
    assert_eq!((counters.handshakes_resumed as usize, counters.tickets_rejected), (initiator_count, 0));
    assert!(stampede.initiators.iter().all(|initiator| initiator.sessions.len() == 2));
}
