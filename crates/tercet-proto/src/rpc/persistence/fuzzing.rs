//! Takes arbitrary bytes past the checksums and the cipher, which a fuzzer would not pass by itself.

use std::time::Duration;

use super::state_file::{Contents, Record};
use super::{HandoverRecord, Origin, StateFile, StoredState, TokenClaims, set_file_identity};
use crate::rpc::certificate::Claims;
use crate::rpc::ids::{Fence, Serial};
use crate::wire::Wire;
use crate::{Config, Endpoint, Entropy, NodeKey, ObjectId, Time};

/// Opens a valid file that is followed by a block of the leading records in `records`, and then by `suffix`. Presents
/// `claims` to it, as they are and as a token. Panics if what that state writes does not open again with the same entries.
pub fn open_state(mut records: &[u8], suffix: &[u8], claims: &[u8]) {
    let (key, config) = (NodeKey::from_bytes([1; 32]), Config { max_logged_revocations: 4, ..Config::default() });
    let open =
        |file: &[u8]| StoredState::open(Some(&StateFile::new(file, &[])), &key, &config, Entropy::from_seed([2; 32]));
    _ = open(suffix);
    let (mut file, mut end) = Contents::default().encode_file();
    set_file_identity(&mut file, &[]);
    file.extend(end.append_block(std::iter::from_fn(|| Record::decode(&mut records).ok())));
    let Ok(state) = open(&[&file, suffix].concat()) else { return };
    assert!(state.keys.open_token(key.id(), claims).is_none());
    if let Ok(claims) = TokenClaims::decode(&mut &*claims) {
        _ = state.admit_token(Time::ZERO, key.id(), &claims);
        crate::memory::Quota::new(&config).open_path(&claims.quota);
    }
    let write = state.poll_write(Time::ZERO).expect("a start replaces the file");
    let (rewritten, marker) = (write.bytes, write.position.encode_marker(&[]));
    file.clone_from(&rewritten);
    set_file_identity(&mut file, &[]);
    let contents =
        super::StateDecoder::new(&config).finish(&StateFile { marker, ..StateFile::new(&file, &[]) }).ok().flatten();
    let contents = contents.expect("the file is valid");
    assert_eq!(Contents { generation: contents.generation - 1, ..contents }.encode_file().0, rewritten);
}

/// Parses a handover record, lets a successor inherit it, and presents an authentic certificate of each export twice. Panics
/// if the record does not survive a round trip, or a certificate works twice.
pub fn open_handover(bytes: &[u8]) {
    let Ok(mut record) = HandoverRecord::from_bytes(bytes) else { return };
    let canonical = record.to_bytes();
    assert_eq!(HandoverRecord::from_bytes(&canonical).map(|record| record.to_bytes()), Ok(canonical));
    let (key, config, now) = (NodeKey::from_bytes([1; 32]), Config::default(), record.continue_clock(Duration::ZERO));
    let open = |file| StoredState::open(file, &key, &config, Entropy::from_seed([2; 32])).expect("the file is valid");
    let (predecessor, host) = (open(None), key.id());
    let mut file = predecessor.poll_write(now).expect("a start replaces the file").bytes;
    set_file_identity(&mut file, &[]);
    let file = StateFile::new(&file, &[]);
    let state = open(Some(&file));
    let origin = state.get_origin();
    record.origin = Some(Origin { generation: origin.generation - 1, ..origin });
    let mut certificates = Vec::new();
    for issuer in &record.issuers {
        for (export, serial) in issuer.exports.iter().zip(0..) {
            let claims = Claims {
                object: ObjectId { host, incarnation: issuer.incarnation, number: export.object_number },
                issuer: issuer.session,
                reference: export.number.into(),
                recipient: host,
                serial: Serial(serial),
                fence: Fence { end: export.fences.finished_end, is_conditional: true },
                issued_at: now,
                ttl: Duration::from_secs(1),
                grant: export.grant.clone(),
                revokers: export.revokers.iter().map(|name| name.id).collect(),
                expected_delay: Duration::ZERO,
            };
            certificates.push((claims.compute_mac(&issuer.certificate_key), claims));
        }
    }
    let mut endpoint = Endpoint::new(key, Vec::new(), config.clone(), [3; 32], now).expect("the defaults are valid");
    endpoint.set_stored_state(state.into());
    _ = endpoint.inherit(record);
    for (mac, claims) in &certificates {
        let results = [(); 2].map(|()| endpoint.0.tables.node.redeem_inherited(now, &config, claims, mac));
        assert!(results[1].is_err());
    }
    HandoverRecord::from_bytes(&Endpoint::stop_for_restart(&mut [&mut endpoint], Duration::ZERO).to_bytes())
        .expect("the next record is valid");
}
