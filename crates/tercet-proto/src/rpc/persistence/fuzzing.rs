//! Takes arbitrary bytes past the checksums and the cipher, which a fuzzer would not pass by itself.

use super::state_file::{Contents, Record};
use super::{StoredState, TokenClaims, set_file_identity};
use crate::wire::Wire;
use crate::{Config, Entropy, NodeKey, Time};

/// Opens a valid file that is followed by a block of the leading records in `records`, and then by `suffix`. Presents
/// `claims` to it, as they are and as a token. Panics if what that state writes does not open again with the same entries.
pub fn open_state(mut records: &[u8], suffix: &[u8], claims: &[u8]) {
    let (key, config) = (NodeKey::from_bytes([1; 32]), Config { max_logged_revocations: 4, ..Config::default() });
    let open = |file: &[u8]| StoredState::open(Some((file, &[])), &key, &config, Entropy::from_seed([2; 32]));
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
    let rewritten = state.poll_write(Time::ZERO).expect("a start replaces the file").bytes;
    file.clone_from(&rewritten);
    set_file_identity(&mut file, &[]);
    let contents = Contents::decode_file(&file, &[], config.max_logged_revocations).ok().flatten();
    let contents = contents.expect("the file is valid");
    assert_eq!(Contents { generation: contents.generation - 1, ..contents }.encode_file().0, rewritten);
}
