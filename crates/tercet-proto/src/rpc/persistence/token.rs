//! Restore tokens, and the credential that admits the handshake in which a holder presents them.
//!
//! Both are a stored format, since a later release of the host must accept them.

use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce};

use super::ObjectKey;
use super::clocks::{BootTag, MachineClocks};
use super::log::{Stamp, WallTime};
use crate::crypto::{self, Secret, TAG_BYTES, Tag};
use crate::identity::PERSISTENT_NUMBER_BIT;
use crate::memory::QuotaPath;
use crate::rpc::classes::StoredClasses;
use crate::rpc::rights::RevokerName;
use crate::wire::{Malformed, Wire, wire_struct};
use crate::{Grant, NodeId, NodeKey, RevokerId, SessionId, Time};

const TOKEN_VERSION: u8 = 1;
/// The longest key, grant, chain of revokers and quota path take less.
pub(in crate::rpc) const MAX_TOKEN_BYTES: usize = 2048;
const HEADER_BYTES: usize = 1 + size_of::<u64>();

/// What the tokens share that one session receives between two renewals.
#[derive(Clone, Copy)]
pub(in crate::rpc) struct TokenPeriod {
    pub stamp: Stamp,
    pub started_at: WallTime,
    pub lifetime: Duration,
}

wire_struct!(TokenPeriod { stamp, started_at, lifetime });

/// The identifier of the credential with which a holder starts a session with a later incarnation.
#[derive(Clone, Copy)]
pub(in crate::rpc) struct CredentialClaims {
    pub period: TokenPeriod,
    /// The giver that has introduced the holder, for the peer filter.
    pub giver: Option<NodeId>,
}

wire_struct!(CredentialClaims { period, giver });

/// What a token lets its holder restore.
pub(in crate::rpc) struct TokenClaims {
    pub period: TokenPeriod,
    pub object_key: ObjectKey,
    /// If the token's header names a boot, its lifetime is the gift's expiry as a time since that boot. Release 0.4.0 ignores it.
    pub grant: Grant,
    pub gift_expiry: Option<WallTime>,
    pub has_certificate: bool,
    pub revokers: Vec<RevokerName>,
    /// The quota of the giver.
    pub quota: QuotaPath,
    pub classes: TokenClasses,
}

wire_struct!(TokenClaims {
    period, object_key, grant, gift_expiry, has_certificate,
    revokers <= RevokerId::MAX_DEPTH,
    quota,
    classes,
});

impl TokenClaims {
    /// Returns the time that the gift has left, if `token`, which has these claims, is of the boot of `clocks`.
    pub(super) fn compute_remaining_lifetime(
        &self,
        token: &[u8],
        clocks: MachineClocks,
        now: Time,
    ) -> Option<Duration> {
        let is_same_boot = token.get(1..)?.starts_with(&clocks.get_boot_tag()?);
        let expiry = self.gift_expiry.and(self.grant.max_lifetime()).filter(|_| is_same_boot)?;
        Some(expiry.saturating_sub(clocks.to_boot_time(now)?))
    }
}

/// The last field of a token, which is absent for a reference without traffic classes.
#[derive(Default)]
pub(in crate::rpc) struct TokenClasses(pub StoredClasses);

impl Wire<'_> for TokenClasses {
    fn encode(&self, output: &mut Vec<u8>) {
        if self.0 != StoredClasses::default() {
            self.0.encode(output);
        }
    }

    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        if input.is_empty() { Ok(Self::default()) } else { Wire::decode(input).map(Self) }
    }
}

/// The keys that follow from a node's private key and its state ID.
pub(in crate::rpc) struct StateKeys {
    secret: crypto::BoxedSecret,
    /// The key outlives processes, which share no counter, so the cipher must tolerate a repeated nonce.
    cipher: LessSafeKey,
    /// Tells a holder that two incarnations have the same keys.
    pub fingerprint: [u8; 8],
}

impl StateKeys {
    pub fn new(key: &NodeKey, state_id: Tag) -> Self {
        let secret = crypto::box_secret(&key.derive_secret("state", &state_id));
        let cipher = crypto::create_aead_key(&AES_256_GCM_SIV, &crypto::derive_secret(&secret, "token", &[]));
        Self { fingerprint: derive_bytes(&secret, "fingerprint", &[]), secret, cipher }
    }

    /// Returns the number that the object has in every incarnation.
    pub fn compute_object_number(&self, key: &ObjectKey) -> u64 {
        u64::from_be_bytes(derive_bytes(&self.secret, "object number", key.as_bytes())) | PERSISTENT_NUMBER_BIT
    }

    pub fn compute_credential_key(&self, holder: NodeId, claims: CredentialClaims) -> Secret {
        let mut input = holder.encode_to_vec();
        claims.encode(&mut input);
        crypto::derive_secret(&self.secret, "restoration", &input)
    }

    pub(super) fn compute_boot_tag(&self, boot_id: &[u8]) -> BootTag {
        derive_bytes(&self.secret, "boot", boot_id)
    }

    /// Returns the token of a reference whose gift ends at `expiry`, which replaces the expiry in `claims`.
    pub fn issue_token(
        &self,
        (holder, session): (NodeId, SessionId),
        mut claims: TokenClaims,
        clocks: MachineClocks,
        expiry: Time,
    ) -> Vec<u8> {
        claims.gift_expiry = (expiry < Time::MAX).then(|| clocks.to_wall_time(expiry));
        if let Some(boot_time) = claims.gift_expiry.and(clocks.to_boot_time(expiry)) {
            claims.grant = claims.grant.lifetime(boot_time);
        }
        let boot_tag = u32::from_be_bytes(clocks.get_boot_tag().unwrap_or_default());
        let session_tag = (session.0 >> 32) as u32 ^ session.0 as u32;
        self.seal_token(holder, u64::from(boot_tag) << 32 | u64::from(session_tag), &claims)
    }

    /// `nonce` should differ between sessions.
    pub(super) fn seal_token(&self, holder: NodeId, nonce: u64, claims: &TokenClaims) -> Vec<u8> {
        let mut token = Vec::with_capacity(192);
        token.push(TOKEN_VERSION);
        token.extend(nonce.to_be_bytes());
        claims.encode(&mut token);
        let (header, plaintext) = token.split_at_mut(HEADER_BYTES);
        let tag = self.cipher.seal_in_place_separate_tag(create_nonce(header), Aad::from(holder.as_bytes()), plaintext);
        token.extend_from_slice(tag.expect("a token is within the cipher's limit").as_ref());
        token
    }

    /// Returns `None` unless these keys have sealed `token` for `holder`.
    pub fn open_token(&self, holder: NodeId, token: &[u8]) -> Option<TokenClaims> {
        if !(HEADER_BYTES + TAG_BYTES..=MAX_TOKEN_BYTES).contains(&token.len()) || token[0] != TOKEN_VERSION {
            return None;
        }
        let (nonce, mut sealed) = (create_nonce(&token[..HEADER_BYTES]), token[HEADER_BYTES..].to_vec());
        let plaintext = self.cipher.open_in_place(nonce, Aad::from(holder.as_bytes()), &mut sealed).ok()?;
        TokenClaims::decode_exact(plaintext).ok()
    }
}

fn create_nonce(header: &[u8]) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..HEADER_BYTES].copy_from_slice(header);
    Nonce::assume_unique_for_key(nonce)
}

fn derive_bytes<const LENGTH: usize>(secret: &Secret, label: &str, input: &[u8]) -> [u8; LENGTH] {
    let output = crypto::derive_secret(secret, label, input);
    std::array::from_fn(|index| output[index])
}
