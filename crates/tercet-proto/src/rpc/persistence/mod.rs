//! What a host needs so that references to its persistent objects survive its restart (`docs/persistence.md`).
//!
//! The host stores nothing for a reference: its holder keeps a token. The state directory has only what ends tokens early.

mod clocks;
#[cfg(feature = "fuzzing")]
pub(super) mod fuzzing;
mod handover;
mod key;
mod log;
mod state_file;
#[cfg(test)]
mod tests;
mod token;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

pub(super) use self::clocks::MachineClocks;
pub(super) use self::handover::{BrokenExport, ExportEntry, FenceBound, IssuerEntry, Origin};
pub use self::handover::{HandoverError, HandoverRecord};
pub use self::key::{ObjectKey, ObjectKeyError};
use self::log::{Entry, Stamp, WallTime};
use self::state_file::{Contents, FileEnd, Record};
pub use self::state_file::{
    FilePosition, StateDecoder, StateFile, StateFileError, has_file_identity, set_file_identity,
};
use self::token::StateKeys;
pub(super) use self::token::{CredentialClaims, MAX_TOKEN_BYTES, TokenClaims, TokenClasses, TokenPeriod};
use super::lock::lock;
use super::rights::{GroupMembers, Revocation, RevocationGroup, RevokerName, Rights};
use crate::crypto::Secret;
use crate::{Config, Entropy, NodeId, NodeKey, ReferenceError, SessionError, Time, log_line};

/// The file is rewritten once it has this many records more than twice its live entries.
const MIN_OBSOLETE_RECORDS: usize = 4096;
/// Unused groups are removed whenever the number of groups has doubled, and grown by this many.
const MIN_GROUP_GROWTH: usize = 1024;
/// This many revocations can wait for a write, even if the log keeps fewer.
pub(super) const MIN_WAITER_LIMIT: usize = 4096;

/// The contents of a node's state directory, which its partitions share. The driver performs the writes.
pub struct StoredState {
    pub(super) keys: StateKeys,
    pub(super) token_lifetime: Duration,
    max_entry_count: usize,
    log: Mutex<Log>,
}

#[derive(Default)]
struct Log {
    contents: Contents,
    sequence: u64,
    /// The wall clock at [`Time::ZERO`]. It only rises.
    wall_origin: WallTime,
    clocks: MachineClocks,
    /// The records that the next write appends.
    unwritten: Vec<Record>,
    /// The revocations that the next write confirms.
    waiters: Vec<Arc<Revocation>>,
    /// Absent if the next write must replace the file.
    file: Option<FileEnd>,
    /// The revokers of restored references.
    groups: BTreeMap<RevokerName, Weak<RevocationGroup>>,
    /// The number of groups after their last purge.
    purged_group_count: usize,
}

/// Bytes for the state directory's file. Pass it to [`Endpoint::finish_state_write`](crate::Endpoint::finish_state_write).
#[must_use]
pub struct StateWrite {
    /// The bytes to write. The driver may take them.
    pub bytes: Vec<u8>,
    /// If present, `bytes` are appended, and once they are durable this overwrites the start of the file. Otherwise they
    /// atomically replace the file, after [`set_file_identity`].
    pub header: Option<Vec<u8>>,
    /// What the marker must record once `bytes` are durable.
    pub position: FilePosition,
    /// It covers the evictions whose [`StoredState::record_eviction`] has returned at most this.
    pub sequence: u64,
    pub(super) waiters: Vec<Arc<Revocation>>,
}

impl StoredState {
    /// Starts the next generation of a directory's `file`. Before the node reads a packet, the driver must
    /// [report the wall clock](Self::advance_wall_clock), and then make the first write durable.
    ///
    /// Without `file`, or if it is a copy or outdated, the state has a new ID, and accepts no earlier token.
    pub fn open(
        file: Option<&StateFile>,
        key: &NodeKey,
        config: &Config,
        entropy: Entropy,
    ) -> Result<Self, StateFileError> {
        Self::open_with_decoder(StateDecoder::new(config), file, key, config, entropy)
    }

    /// Like [`Self::open`], but skips the part of `file` that `decoder` has read.
    pub fn open_with_decoder(
        decoder: StateDecoder,
        file: Option<&StateFile>,
        key: &NodeKey,
        config: &Config,
        mut entropy: Entropy,
    ) -> Result<Self, StateFileError> {
        let max_entry_count = config.max_logged_revocations;
        let decoded = file.map(|file| decoder.finish(file)).transpose()?;
        if let Some(None) = decoded {
            log_line!(
                WARN,
                "the state directory or its file is a copy or a backup, so no earlier reference can be restored"
            );
        }
        let mut contents =
            decoded.flatten().unwrap_or_else(|| Contents { state_id: entropy.generate_bytes(), ..Contents::default() });
        contents.generation = contents.generation.saturating_add(1);
        let keys = StateKeys::new(key, contents.state_id);
        let log = Mutex::new(Log { contents, ..Log::default() });
        Ok(Self { keys, token_lifetime: config.restore_token_lifetime, max_entry_count, log })
    }

    /// Uses the generation that the file has reserved, if the process of `record` has written it, and returns whether it did.
    /// The node can then read packets before its first write, provided that the file is durable. Call it right after
    /// [`Self::open`]. No other process may have received `record`.
    pub fn use_reserved_generation(&self, record: &HandoverRecord) -> bool {
        let expected = record.origin.map(|origin| Origin { generation: origin.generation.wrapping_add(2), ..origin });
        let is_reserved = expected == Some(self.get_origin());
        lock(&self.log).contents.generation -= u64::from(is_reserved);
        is_reserved
    }

    /// Reports the time since the Unix epoch at `now`, and removes the expired entries. A step backwards is ignored.
    pub fn advance_wall_clock(&self, now: Time, wall_time: Duration) {
        let log = &mut *lock(&self.log);
        log.clocks.wall_clock = (now, wall_time);
        log.raise_wall_clock(now, wall_time.max(log.contents.high_water_mark));
        let wall_time = log.to_wall_time(now);
        log.contents.revocations.remove_expired(wall_time);
        log.contents.evictions.remove_expired(wall_time);
    }

    /// Reports the time since the boot with `boot_id` at `now`. No restart within that boot then changes a gift's lifetime.
    pub fn set_boot_clock(&self, now: Time, boot_id: &[u8], boot_time: Duration) {
        lock(&self.log).clocks.boot_clock = Some((self.keys.compute_boot_tag(boot_id), (now, boot_time)));
    }

    /// Ends the tokens that `peer` has now. Returns the [`StateWrite::sequence`] from which that is durable.
    pub fn record_eviction(&self, now: Time, peer: NodeId) -> u64 {
        let mut log = lock(&self.log);
        self.append_record(&mut log, now, |entry| Record::Eviction { peer, entry });
        log.sequence
    }

    /// Returns what must be written next. Call it only once the previous write has finished.
    pub fn poll_write(&self, now: Time) -> Option<StateWrite> {
        let log = &mut *lock(&self.log);
        let max_record_count = 2 * log.contents.count_entries() + MIN_OBSOLETE_RECORDS;
        log.file.take_if(|file| file.record_count + log.unwritten.len() > max_record_count);
        if log.file.is_some() && log.unwritten.is_empty() {
            return None;
        }
        log.contents.high_water_mark = log.to_wall_time(now);
        let records = std::mem::take(&mut log.unwritten).into_iter();
        let (bytes, header) = if let Some(file) = &mut log.file {
            let block = file.append_block(records.chain([Record::HighWaterMark(log.contents.high_water_mark)]));
            (block, Some(file.encode_header()))
        } else {
            let (bytes, file) = log.contents.encode_file();
            log.file = Some(file);
            (bytes, None)
        };
        let position = log.contents.get_position(log.contents.generation.saturating_add(1));
        Some(StateWrite { bytes, header, position, sequence: log.sequence, waiters: std::mem::take(&mut log.waiters) })
    }

    /// The end of the file is unknown after a failed write, so the next one replaces it.
    pub(super) fn record_failed_write(&self, write: StateWrite) {
        let mut log = lock(&self.log);
        log.file = None;
        log.waiters.extend(write.waiters);
    }

    /// Logs a revocation, and delays its confirmation until that is durable. Returns the restored exports that it ends.
    ///
    /// The revoker's other groups must be closed already, so that no later token names it.
    pub(super) fn record_revocation(&self, now: Time, revoker: RevokerName, waiter: &Arc<Revocation>) -> GroupMembers {
        let mut log = lock(&self.log);
        let group = log.groups.remove(&revoker).and_then(|group| group.upgrade());
        let members = group.map(|group| group.revoke(waiter)).unwrap_or_default();
        self.append_record(&mut log, now, |entry| Record::Revocation { revoker, entry });
        match log.waiters.len() < self.max_entry_count.max(MIN_WAITER_LIMIT) {
            true => log.waiters.push(waiter.clone()),
            false => waiter.withhold_confirmation(),
        }
        members
    }

    pub(super) fn get_origin(&self) -> Origin {
        Origin { fingerprint: self.keys.fingerprint, generation: lock(&self.log).contents.generation }
    }

    pub(super) fn start_period(&self, now: Time) -> TokenPeriod {
        let log = lock(&self.log);
        TokenPeriod { stamp: log.get_stamp(), started_at: log.to_wall_time(now), lifetime: self.token_lifetime }
    }

    pub(super) fn get_clocks(&self) -> MachineClocks {
        lock(&self.log).clocks
    }

    /// Returns the key of a handshake's credential, if this incarnation accepts the tokens of its period.
    pub(super) fn authorize(&self, now: Time, holder: NodeId, claims: CredentialClaims) -> Option<Secret> {
        let is_valid = lock(&self.log).accepts_period(now, claims.period);
        is_valid.then(|| self.keys.compute_credential_key(holder, claims))
    }

    /// Opens and [admits](Self::admit_token) a token.
    pub(super) fn restore_rights(
        &self,
        now: Time,
        holder: NodeId,
        token: &[u8],
    ) -> Result<(TokenClaims, Rights), ReferenceError> {
        let mut claims = self.keys.open_token(holder, token).ok_or(ReferenceError::RestoreRefused)?;
        let lifetime = claims.compute_remaining_lifetime(token, self.get_clocks(), now);
        claims.gift_expiry.take_if(|_| lifetime.is_some());
        let mut rights = self.admit_token(now, holder, &claims)?;
        rights.expiry = lifetime.map_or(rights.expiry, |lifetime| now + lifetime);
        if now < rights.expiry { Ok((claims, rights)) } else { Err(ReferenceError::GiftExpired) }
    }

    /// Whether an eviction has ended what `holder` received in `period`, including its introduction.
    pub(super) fn has_evicted(&self, holder: NodeId, period: TokenPeriod) -> bool {
        lock(&self.log).contents.evictions.ends_token(&holder, period.stamp)
    }

    /// Returns the rights that `claims` restore. From then on, a revocation closes their groups.
    pub(super) fn admit_token(
        &self,
        now: Time,
        holder: NodeId,
        claims: &TokenClaims,
    ) -> Result<Rights, ReferenceError> {
        let (log, stamp) = (&mut *lock(&self.log), claims.period.stamp);
        // A clock that was set back must not extend a gift by the time since the last write.
        log.raise_wall_clock(now, claims.period.started_at);
        let Contents { revocations, evictions, .. } = &log.contents;
        let lifetime = claims.gift_expiry.map_or(Duration::MAX, |expiry| expiry.saturating_sub(log.to_wall_time(now)));
        if evictions.ends_token(&holder, stamp) {
            return Err(ReferenceError::Session(SessionError::Evicted));
        } else if claims.revokers.iter().any(|revoker| revocations.revokers.ends_token(revoker, stamp)) {
            return Err(ReferenceError::Revoked);
        } else if lifetime.is_zero() {
            return Err(ReferenceError::GiftExpired);
        } else if !log.accepts_period(now, claims.period)
            || claims.revokers.iter().any(|revoker| revocations.may_have_dropped(revoker, stamp))
        {
            return Err(ReferenceError::RestoreRefused);
        }
        let mut rights = Rights::new(claims.grant.clone().lifetime(lifetime), now, claims.has_certificate);
        claims.revokers.iter().for_each(|&revoker| rights.add_group(log.open_group(revoker)));
        Ok(rights)
    }

    fn append_record(&self, log: &mut Log, now: Time, create_record: impl FnOnce(Entry) -> Record) {
        log.sequence += 1;
        let record =
            create_record(Entry { stamp: log.get_stamp(), expiry: log.to_wall_time(now) + self.token_lifetime });
        log.contents.apply_record(&record, self.max_entry_count);
        // A disk that lags this far gets the entries in one replacement.
        if log.unwritten.len() == self.max_entry_count {
            (log.unwritten, log.file) = (Vec::new(), None);
        }
        log.unwritten.push(record);
    }
}

impl Log {
    fn get_stamp(&self) -> Stamp {
        Stamp { generation: self.contents.generation, sequence: self.sequence }
    }

    fn raise_wall_clock(&mut self, now: Time, wall_time: WallTime) {
        self.wall_origin = self.wall_origin.max(wall_time.saturating_sub(now - Time::ZERO));
    }

    fn to_wall_time(&self, time: Time) -> WallTime {
        self.wall_origin + (time - Time::ZERO)
    }

    /// The calls of this generation's references may still run, and a restored one could overtake them.
    fn accepts_period(&self, now: Time, TokenPeriod { stamp, started_at, lifetime }: TokenPeriod) -> bool {
        stamp.generation < self.contents.generation
            && self.contents.evictions.horizon <= stamp
            && self.to_wall_time(now) < started_at.saturating_add(lifetime)
    }

    fn open_group(&mut self, revoker: RevokerName) -> Arc<RevocationGroup> {
        if self.groups.len() >= 2 * self.purged_group_count + MIN_GROUP_GROWTH {
            self.groups.retain(|_, group| group.strong_count() > 0);
            self.purged_group_count = self.groups.len();
        }
        RevocationGroup::open(self.groups.entry(revoker).or_default(), Some(revoker))
    }
}
