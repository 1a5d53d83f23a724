use data_encoding::HEXLOWER;

use super::*;
use crate::Grant;
use crate::identity::Incarnation;
use crate::io::SessionKey;
use crate::memory::Quota;
use crate::rpc::ids::{RevokerId, SessionAddress};
use crate::wire::Wire;

/// Lines of hexadecimal bytes, which every later release must accept: the output of [`create_fixture`] in release 0.4.0.
const STORED_FIXTURE: &str = include_str!("state-0.4.0.txt");
const HOUR: Duration = Duration::from_hours(1);
const START: Duration = Duration::from_secs(1_800_000_000);

impl StateWrite {
    pub(in crate::rpc) fn apply_to(&self, file: &mut Vec<u8>) {
        file.truncate(if self.header.is_some() { usize::MAX } else { 0 });
        file.extend(&self.bytes);
        match &self.header {
            Some(header) => file[..header.len()].copy_from_slice(header),
            None => set_file_identity(file, b"identity"),
        }
    }
}

/// A process, and the file that it has written.
struct Host {
    state: StoredState,
    file: Vec<u8>,
}

impl Host {
    fn start(file: Option<&[u8]>, wall_time: Duration, config: &Config) -> Result<Self, StateFileError> {
        let (key, entropy) = (NodeKey::from_bytes([1; 32]), Entropy::from_seed([2; 32]));
        let mut host = Self {
            state: StoredState::open(
                file.map(|file| StateFile::new(file, b"identity")).as_ref(),
                &key,
                config,
                entropy,
            )?,
            file: Vec::new(),
        };
        host.state.advance_wall_clock(Time::ZERO, wall_time);
        host.write_changes();
        Ok(host)
    }

    fn create() -> Self {
        Self::start(None, START, &Config::default()).unwrap()
    }

    fn restart(&self, wall_time: Duration) -> Self {
        Self::start(Some(&self.file), wall_time, &Config::default()).unwrap()
    }

    fn write_changes(&mut self) {
        self.state.poll_write(Time::ZERO).unwrap().apply_to(&mut self.file);
    }

    fn revoke(&mut self, number: u64) {
        let waiter = Revocation::new(SessionAddress { partition: 0, key: SessionKey::LOOPBACK }, RevokerId(number));
        self.state.record_revocation(Time::ZERO, name_revoker(number), &waiter);
        self.write_changes();
    }

    fn evict(&mut self, holder: u8) {
        self.state.record_eviction(Time::ZERO, create_id(holder));
        self.write_changes();
    }

    fn issue_token(&self, holder: u8, revokers: &[u64]) -> Vec<u8> {
        let quota = Quota::new(&Config::default()).open_publication([3; 16]).open_child(create_id(9));
        let claims = TokenClaims {
            classes: Default::default(),
            period: self.state.start_period(Time::ZERO),
            object_key: ObjectKey::new("outputs/17").unwrap(),
            grant: Grant::new().methods(["get"]).no_onward_gifts(),
            gift_expiry: Some(START + 24 * HOUR),
            has_certificate: true,
            revokers: revokers.iter().copied().map(name_revoker).collect(),
            quota: quota.get_giver_path(create_id(holder)),
        };
        self.state.keys.seal_token(create_id(holder), 4, &claims)
    }

    fn admit_token(&self, holder: u8, token: &[u8]) -> Result<Rights, ReferenceError> {
        let claims = self.state.keys.open_token(create_id(holder), token).ok_or(ReferenceError::RestoreRefused)?;
        self.state.admit_token(Time::ZERO, create_id(holder), &claims)
    }

    fn find_refusal(&self, holder: u8, token: &[u8]) -> Option<ReferenceError> {
        self.admit_token(holder, token).err()
    }
}

fn create_id(index: u8) -> NodeId {
    NodeId::from_bytes([index; 32])
}

/// Each thousand numbers have one giver.
fn name_revoker(number: u64) -> RevokerName {
    RevokerName {
        giver: create_id(9 + (number / 1000 % 200) as u8),
        incarnation: Incarnation([5; 8]),
        partition: 6,
        id: RevokerId(number),
    }
}

const REFUSED: Option<ReferenceError> = Some(ReferenceError::RestoreRefused);
const REVOKED: Option<ReferenceError> = Some(ReferenceError::Revoked);
const EVICTED: Option<ReferenceError> = Some(ReferenceError::Session(SessionError::Evicted));

/// Returns a file with entries in both kinds of block; a valid, two revoked and an evicted token; the identifier and the key
/// of a credential; and an object's number.
fn create_fixture() -> Vec<Vec<u8>> {
    let mut first = Host::create();
    let tokens = [(1, 1), (1, 2), (1, 3), (2, 1)].map(|(holder, revoker)| first.issue_token(holder, &[revoker]));
    let claims = CredentialClaims { period: first.state.start_period(Time::ZERO), giver: Some(create_id(3)) };
    first.revoke(2);
    let mut second = first.restart(START);
    second.revoke(3);
    second.evict(2);
    let (keys, object_key) = (&first.state.keys, ObjectKey::new("outputs/17").unwrap());
    let key = keys.compute_credential_key(create_id(1), claims);
    let values = [claims.encode_to_vec(), key.to_vec(), keys.compute_object_number(&object_key).encode_to_vec()];
    [second.file].into_iter().chain(tokens).chain(values).collect()
}

#[test]
fn open_the_stored_directory_and_its_tokens() {
    let stored = Vec::from_iter(STORED_FIXTURE.lines().map(|line| HEXLOWER.decode(line.as_bytes()).unwrap()));
    let [file, valid, revoked, also_revoked, evicted, identifier, key, number] = &stored[..] else { panic!() };
    let host = Host::start(Some(file), START + HOUR / 2, &Config::default()).unwrap();
    let refusals =
        [(1, revoked), (1, also_revoked), (2, evicted)].map(|(holder, token)| host.find_refusal(holder, token));
    assert_eq!(refusals, [REVOKED, REVOKED, EVICTED]);
    let rights = host.admit_token(1, valid).unwrap();
    assert_eq!((rights.expiry - Time::ZERO, rights.list_open_revokers()), (47 * HOUR / 2, Some(vec![name_revoker(1)])));
    assert!(rights.check_method("get").is_ok() && rights.check_method("put").is_err() && !rights.allows_onward_gifts());
    let object_key = host.state.keys.open_token(create_id(1), valid).unwrap().object_key;
    assert_eq!(&host.state.keys.compute_object_number(&object_key).encode_to_vec(), number);
    let claims = Wire::decode_exact(identifier).unwrap();
    assert_eq!(host.state.authorize(Time::ZERO, create_id(1), claims).as_ref().map(|key| &key[..]), Some(&key[..]));
    // The previous release must also open what this one writes, for a rollback.
    assert_eq!(create_fixture(), stored);
}

#[test]
fn refuse_a_token_that_is_altered_foreign_expired_or_of_this_process() {
    let first = Host::create();
    let (token, second) = (first.issue_token(1, &[]), first.restart(START));
    assert_eq!(second.find_refusal(1, &token), None);
    for index in 0..token.len() {
        let mut altered = token.clone();
        altered[index] ^= 1;
        assert_eq!([&altered[..], &token[..index]].map(|bytes| second.find_refusal(1, bytes)), [REFUSED; 2]);
    }
    assert_eq!(second.find_refusal(2, &token), REFUSED);
    assert_eq!(first.find_refusal(1, &token), REFUSED);
    let late = first.restart(START + HOUR);
    assert_eq!(late.find_refusal(1, &token), REFUSED);
    assert_eq!(late.restart(START).find_refusal(1, &token), REFUSED, "the clock was set back");
    assert!(!token.windows(7).any(|window| window == b"outputs"));
}

#[test]
fn revive_no_token_by_purging_under_a_wrong_clock() {
    for end_token in [Host::revoke as fn(&mut Host, u64), |host, _| host.evict(1)] {
        let first = Host::create();
        first.state.advance_wall_clock(Time::ZERO, START + 10 * HOUR);
        let token = first.issue_token(1, &[1]);
        let mut second = first.restart(START);
        end_token(&mut second, 1);
        let third = second.restart(START + 2 * HOUR);
        assert_eq!(lock(&third.state.log).contents.count_entries(), 0);
        assert_eq!([&third, &third.restart(START)].map(|host| host.find_refusal(1, &token)), [REFUSED; 2]);
    }
}

#[test]
fn extend_no_gift_by_a_clock_that_was_set_back() {
    let first = Host::create();
    first.state.advance_wall_clock(Time::ZERO, START + 20 * HOUR);
    let rights = first.restart(START).admit_token(1, &first.issue_token(1, &[])).unwrap();
    assert_eq!(rights.expiry - Time::ZERO, 4 * HOUR);
}

impl Host {
    /// Restores a gift from `token`, or makes one of an hour. Returns its remaining lifetime, and its new token.
    fn renew_gift(&self, token: Option<&[u8]>) -> (Duration, Vec<u8>) {
        let (state, holder) = (&self.state, create_id(1));
        let expiry = token.map_or(Time::ZERO + HOUR, |token| match state.restore_rights(Time::ZERO, holder, token) {
            Err(ReferenceError::GiftExpired) => Time::ZERO,
            result => result.unwrap().1.expiry,
        });
        let claims = state.keys.open_token(holder, &self.issue_token(1, &[])).unwrap();
        let session = crate::SessionId(4);
        (expiry - Time::ZERO, state.keys.issue_token((holder, session), claims, state.get_clocks(), expiry))
    }
}

#[test]
fn keep_a_gifts_lifetime_within_one_boot_whatever_the_wall_clock_reads() {
    let mut host = Host::create();
    host.state.set_boot_clock(Time::ZERO, b"boot", HOUR);
    let mut token = host.renew_gift(None).1;
    for (index, wall_time) in (1..).zip([START - HOUR, START + HOUR / 2, Duration::ZERO, START]) {
        host = host.restart(wall_time);
        host.state.set_boot_clock(Time::ZERO, b"boot", HOUR + index * HOUR / 4);
        let lifetime;
        (lifetime, token) = host.renew_gift(Some(&token));
        assert_eq!(lifetime, HOUR - index * HOUR / 4);
    }
}

#[test]
fn add_up_no_extensions_of_a_gift_across_boots() {
    for (first_wall_time, max_lifetimes) in [(START, [45, 30, 15, 0]), (START + 24 * HOUR, [60, 30, 15, 0])] {
        let mut host = Host::create().restart(first_wall_time);
        let mut token = host.renew_gift(None).1;
        for (index, max_minutes) in (1..).zip(max_lifetimes) {
            host = host.restart(START + index * HOUR / 4);
            host.state.set_boot_clock(Time::ZERO, &index.to_be_bytes(), HOUR / 60);
            let lifetime;
            (lifetime, token) = host.renew_gift(Some(&token));
            let max_lifetime = Duration::from_mins(max_minutes);
            assert!(lifetime == max_lifetime || (lifetime < max_lifetime && first_wall_time > START), "{lifetime:?}");
        }
    }
}

/// Each boot follows a downtime of 15 minutes, and starts with the same wall clock (K554).
#[test]
#[should_panic(expected = "the gift has outlived its hour")]
fn end_a_gift_although_each_boot_sets_the_wall_clock_back() {
    let mut host = Host::create();
    let (mut lifetime, mut token) = host.renew_gift(None);
    for boot_number in 0..4_u8 {
        host = host.restart(START);
        host.state.set_boot_clock(Time::ZERO, &[boot_number], HOUR / 60);
        (lifetime, token) = host.renew_gift(Some(&token));
    }
    assert!(lifetime.is_zero(), "the gift has outlived its hour");
}

#[test]
fn add_no_wait_for_the_lock_to_the_wall_clock() {
    let (key, entropy, now) = (NodeKey::from_bytes([1; 32]), Entropy::from_seed([2; 32]), Time::ZERO + HOUR);
    let state =
        StoredState::open(Some(&StateFile::new(&Host::create().file, b"identity")), &key, &Config::default(), entropy)
            .unwrap();
    state.advance_wall_clock(now, START);
    assert_eq!(state.start_period(now).started_at, START);
}

/// Returns a host whose file has only the entries that `numbers` leave within a limit of 100.
fn restart_after_revocations(mut host: Host, numbers: impl Iterator<Item = u64>) -> Host {
    host.state.max_entry_count = 100;
    numbers.for_each(|number| host.revoke(number));
    assert!(lock(&host.state.log).contents.revocations.revokers.len() <= 100);
    lock(&host.state.log).file = None;
    host.write_changes();
    host.restart(START)
}

#[test]
fn refuse_only_the_earlier_tokens_of_a_giver_that_fills_the_log() {
    let first = Host::create();
    let tokens = [&[][..], &[1000], &[1001], &[0], &[999], &[499]].map(|revokers| first.issue_token(1, revokers));
    let second = restart_after_revocations(first, [1000].into_iter().chain(0..500));
    assert_eq!(tokens.map(|token| second.find_refusal(1, &token)), [None, REVOKED, None, REFUSED, REFUSED, REVOKED]);
    assert_eq!(second.restart(START).find_refusal(1, &second.issue_token(1, &[999])), None);
}

#[test]
fn refuse_all_earlier_revocable_tokens_if_many_givers_fill_the_log() {
    let first = Host::create();
    let tokens = [&[][..], &[0], &[199_000]].map(|revokers| first.issue_token(1, revokers));
    let second = restart_after_revocations(first, (0..150).map(|giver| giver * 1000));
    assert_eq!(tokens.map(|token| second.find_refusal(1, &token)), [None, REFUSED, REFUSED]);
}

#[test]
fn report_any_damage_to_what_is_committed() {
    let mut first = Host::create();
    (1..3).for_each(|number| first.revoke(number));
    for index in 0..first.file.len() {
        let mut flipped = first.file.clone();
        flipped[index] ^= 0x10;
        for file in [&flipped[..], &first.file[..index]] {
            assert!(Host::start(Some(file), START, &Config::default()).is_err(), "index {index}");
        }
    }
}

#[test]
fn lose_nothing_by_an_interrupted_append() {
    let mut first = Host::create();
    let tokens = [1, 2, 3].map(|revoker| first.issue_token(1, &[revoker]));
    first.revoke(1);
    let committed = first.file.clone();
    first.revoke(2);
    let block = &first.file[committed.len()..];
    for (length, zero_count) in (0..=block.len()).flat_map(|length| [(length, 0), (length, block.len() - length)]) {
        let file = [&committed, &block[..length], &vec![0; zero_count]].concat();
        let host = Host::start(Some(&file), START, &Config::default()).unwrap();
        let expected = [REVOKED, REVOKED.filter(|_| file.ends_with(block)), None];
        assert_eq!(tokens.each_ref().map(|token| host.find_refusal(1, token)), expected);
    }
}

#[test]
fn keep_the_file_within_a_multiple_of_its_live_entries() {
    let mut host = Host::create();
    let token = host.issue_token(1, &[1]);
    let lengths = (0..2 * MIN_OBSOLETE_RECORDS).map(|_| {
        host.revoke(1);
        host.file.len()
    });
    assert!(lengths.max() < Some(50 * MIN_OBSOLETE_RECORDS));
    assert_eq!(host.restart(START).find_refusal(1, &token), REVOKED);
}

#[test]
fn fit_the_largest_claims_into_a_token() {
    let (host, root) = (Host::create(), Quota::new(&Config::default()));
    let quota = (1..9).fold(root.open_publication([0; 16]), |giver, index| giver.open_child(create_id(index)));
    let stamp = Stamp { generation: u64::MAX, sequence: u64::MAX };
    let claims = TokenClaims {
        classes: Default::default(),
        period: TokenPeriod { stamp, started_at: Duration::MAX, lifetime: Duration::MAX },
        object_key: ObjectKey::new([0; 255]).unwrap(),
        grant: Grant::new().methods(["a".repeat(223), "b".repeat(223)]).lifetime(Duration::MAX),
        gift_expiry: Some(Duration::MAX),
        has_certificate: true,
        revokers: vec![name_revoker(u64::MAX); RevokerId::MAX_DEPTH],
        quota: quota.get_giver_path(create_id(0)),
    };
    assert!(host.state.keys.open_token(create_id(0), &host.state.keys.seal_token(create_id(0), 0, &claims)).is_some());
    assert_eq!([0, 256].map(|length| ObjectKey::new(vec![0; length]).is_err()), [true; 2]);
}

/// A power loss can have undone the header of release 0.4.0, which then cannot tell damage from an interrupted append.
#[test]
fn refuse_a_file_that_is_behind_its_marker() {
    let mut host = Host::create();
    let mut files = vec![host.file.clone()];
    host = host.restart(START);
    files.push(host.file.clone());
    host.state.record_eviction(Time::ZERO, create_id(1));
    let write = host.state.poll_write(Time::ZERO).unwrap();
    write.apply_to(&mut host.file);
    let is_accepted = |bytes: &[u8], identity: &[u8]| {
        let file = StateFile { marker: write.position.encode_marker(b"marker"), ..StateFile::new(bytes, identity) };
        StateDecoder::with_limit(1).finish(&file).unwrap().is_some()
    };
    files.push([&files[1], &write.bytes[..write.bytes.len() - 1]].concat());
    assert!(!files.iter().any(|file| is_accepted(file, b"marker")) && !is_accepted(&host.file, b"copy"));
    // The entry has expired in the last of these.
    for file in [&host.file, &host.restart(START).file, &host.restart(START + 9 * HOUR).file] {
        assert!(is_accepted(file, b"marker"));
    }
}

#[test]
fn decoder_continues_a_grown_file_and_restarts_with_a_replaced_one() {
    let (mut host, mut decoder) = (Host::create(), StateDecoder::new(&Config::default()));
    host.revoke(1);
    decoder.update(&host.file).unwrap();
    // Only a decoder that skips the known blocks overlooks this change.
    let index = host.file.len() - size_of::<crate::crypto::Tag>() - 1;
    host.file[index] ^= 1;
    host.revoke(2);
    assert!(StateDecoder::new(&Config::default()).update(&host.file).is_err());
    assert_eq!(decoder.finish(&StateFile::new(&host.file, b"identity")).unwrap().unwrap().count_entries(), 2);

    host.file[index] ^= 1;
    let (mut decoder, mut other) = (StateDecoder::new(&Config::default()), Host::create());
    decoder.update(&host.file).unwrap();
    (3..8).for_each(|number| other.revoke(number));
    assert_eq!(decoder.finish(&StateFile::new(&other.file, b"identity")).unwrap().unwrap().count_entries(), 5);
}
