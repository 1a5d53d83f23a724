//! Handshake jobs that overlap with other input.

use super::*;

/// Returns an initiator and its host's datagrams, each of which holds the response and a part of a reply.
fn create_responses() -> (Transport, SessionId, [Vec<u8>; 2]) {
    let [mut host, mut initiator] = [1, 2].map(create_transport);
    let id = start_handshake(&mut initiator, &host);
    initiator.write_message(id, |output| output.extend([0; 1000]));
    host.handle_datagram(ADDRESS, &mut take_datagram(&mut initiator));
    let id_at_host = accept_session(&mut host).unwrap();
    host.write_message(id_at_host, |output| output.extend([0; 2000]));
    (initiator, id, [(); 2].map(|()| take_datagram(&mut host)))
}

#[test]
fn deliver_a_datagram_that_arrives_while_the_response_is_opened() {
    let (mut initiator, id, [mut first, mut second]) = create_responses();
    initiator.handle_datagram(ADDRESS, &mut first);
    let job = initiator.poll_handshake().unwrap();
    initiator.handle_datagram(ADDRESS, &mut second);
    assert!(initiator.poll_handshake().is_none());
    initiator.finish_handshake(job.run());
    assert_eq!(list_deliveries(&mut initiator), [id, id]);
}

#[test]
fn accept_a_response_that_is_queued_behind_a_forged_one() {
    let (mut initiator, id, [mut response, _]) = create_responses();
    let mut forged = response.clone();
    forged[20] ^= 1;
    initiator.handle_datagram(ADDRESS, &mut forged);
    initiator.handle_datagram(ADDRESS, &mut response);
    run_handshakes(&mut initiator);
    assert_eq!((list_deliveries(&mut initiator), initiator.context.counters.packets_dropped), (vec![id], 1));
}

#[test]
fn ignore_the_output_of_a_handshake_that_has_ended() {
    let (mut initiator, id, [mut response, _]) = create_responses();
    initiator.handle_datagram(ADDRESS, &mut response);
    let job = initiator.poll_handshake().unwrap();
    initiator.close_session(id, SessionError::Shutdown);
    initiator.finish_handshake(job.run());
    assert!(initiator.is_empty());
}

#[test]
fn send_no_copy_of_a_first_message_that_the_driver_took() {
    let [host, mut initiator] = [1, 2].map(create_transport);
    let id = start_handshake(&mut initiator, &host);
    let mut output = initiator.poll_handshake().unwrap().run();
    assert!(!initiator.is_before_first_message(id));
    assert_eq!(output.take_datagram().unwrap().1, [ADDRESS]);
    initiator.finish_handshake(output);
    assert!(initiator.poll_datagram(&mut Vec::new(), 1).is_none());
}

#[test]
fn use_each_spare_key_once() {
    let [host, mut initiator] = [1, 2].map(create_transport);
    (0..2).for_each(|_| initiator.compute_spare_key());
    let ephemeral_keys = (0..4).map(|_| {
        start_handshake(&mut initiator, &host);
        // The key follows the header, the node ID and two length prefixes.
        take_datagram(&mut initiator)[44..76].to_vec()
    });
    assert_eq!(ephemeral_keys.collect::<BTreeSet<_>>().len(), 4);
}
