use std::error::Error;

use super::*;
use crate::NodeId;
use crate::wire::{Malformed, Wire};

fn encode_error(tag: u8, fields: &[u8]) -> Vec<u8> {
    [vec![tag], fields.encode_to_vec()].concat()
}

#[test]
fn truncate_long_text_at_a_character_boundary() {
    let encoded = StreamError::Aborted("€".repeat(1_000_000)).encode_to_vec();
    assert_eq!(StreamError::decode_exact(&encoded), Ok(StreamError::Aborted("€".repeat(341))));
}

#[test]
fn reject_long_text_and_long_lists_from_a_peer() {
    let encode_abort = |length| encode_error(0, &vec![b'x'; length].as_slice().encode_to_vec());
    assert!(StreamError::decode_exact(&encode_abort(MAX_TEXT_BYTES)).is_ok());
    assert_eq!(StreamError::decode_exact(&encode_abort(MAX_TEXT_BYTES + 1)), Err(Malformed));
    let reason = RejectReason::NotGranted { method: "get".into(), granted: vec!["x".repeat(1000); 100] };
    assert_eq!(RejectReason::decode_exact(&reason.encode_to_vec()), Err(Malformed));
}

#[test]
fn decode_the_variants_and_fields_of_a_later_release() {
    let nested = encode_error(0, &encode_error(200, b"fields"));
    assert_eq!(ReferenceError::decode_exact(&nested), Ok(ReferenceError::Session(SessionError::Unrecognized(200))));
    assert_eq!(ReferenceError::decode_exact(&encode_error(10, b"fields")), Ok(ReferenceError::Revoked));
}

#[test]
fn reach_the_limit_through_the_chain_of_sources() {
    let expected = Limit::Sessions.check(2, 1).unwrap_err();
    let error = CallError::NotExecuted(RejectReason::BrokenReference(ReferenceError::Session(expected.into())));
    let root = std::iter::successors(error.source(), |&error| error.source()).last().unwrap();
    assert_eq!(root.downcast_ref(), Some(&expected));
}

#[test]
fn name_the_peer_and_its_addresses() {
    let addresses = ["192.0.2.1:7400", "shard.example:7400"].map(|text| text.parse::<crate::Address>().unwrap());
    let node_id = NodeId::from_bytes([7; 32]);
    let error = SessionError::PortClosed(PeerDescription::new(node_id, addresses).into());
    assert!(error.to_string().contains(&format!("node {node_id} at 192.0.2.1:7400, shard.example:7400")));
    assert_eq!(SessionError::decode_exact(&error.encode_to_vec()), Ok(error));
}
