//! Feeds two nodes arbitrary datagrams, altered copies of their own, and arbitrary bytes on a connection.
//! A party without keys must not start a handler, or break a confirmed reference.

#![no_main]

use std::task::Poll;
use std::time::Duration;

use arbitrary::Arbitrary;
use tercet_fuzz::{Edit, Pair, Side};
use tercet_proto::{OutgoingCall, RecordReader};

#[derive(Arbitrary, Debug)]
struct Injection {
    receiver: Side,
    /// The index of a genuine datagram to start from.
    template: Option<u8>,
    edit: Edit,
    path: Path,
}

#[derive(Arbitrary, Debug, PartialEq)]
enum Path {
    Datagram,
    Connection,
    ConnectionWithLengthPrefix,
}

libfuzzer_sys::fuzz_target!(|injections: Vec<Injection>| {
    let mut pair = Pair::connect();
    let source = ([198, 51, 100, 1], 9).into();
    for Injection { receiver, template, edit, path } in injections {
        let mut packet =
            template.map_or(Vec::new(), |index| pair.datagrams[usize::from(index) % pair.datagrams.len()].clone());
        edit.apply_to(&mut packet);
        let endpoint = &mut pair.nodes[receiver as usize].endpoint;
        if path == Path::Datagram {
            endpoint.handle_datagram(source, &mut packet);
        } else if let Some(connection) = endpoint.accept_connection(source) {
            let mut reader = RecordReader::default();
            if path == Path::ConnectionWithLengthPrefix {
                reader.prepare_buffer().extend((packet.len() as u32).to_be_bytes());
            }
            reader.prepare_buffer().extend(packet);
            reader.decrypt();
            endpoint.connection(connection).handle_records(&mut reader);
            reader.prepare_buffer();
        }
        pair.advance_time(Duration::ZERO);
    }
    let client = &mut pair.nodes[Side::Client as usize];
    assert_eq!(client.endpoint.reference(client.references[0]).poll_ready(), Poll::Ready(Ok(())));
    client.endpoint.reference(client.references[0]).start_call(OutgoingCall::default()).expect("the reference works");
    pair.advance_time(Duration::from_secs(1));
    assert_eq!(pair.nodes.each_ref().map(|node| node.requests.len()), [1, 0]);
    pair.assert_tables_drain();
});
