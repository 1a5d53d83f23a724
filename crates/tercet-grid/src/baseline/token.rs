//! Bearer tokens that are bound to their holder: the application's stand-in for a reference.
//!
//! A MAC under a key that the schedulers share with the shards is the cheapest sound signature.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::{
    harness::message::ObjectDescriptor,
    plan::{NodeIndex, Plan},
};

const LIFETIME: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Token {
    pub object: ObjectDescriptor,
    holder: NodeIndex,
    is_writable: bool,
    /// In seconds of run time.
    expiry_s: u64,
    mac: Option<[u8; 32]>,
}

/// Issues and verifies tokens.
pub struct TokenKey(Option<[u8; 32]>);

impl TokenKey {
    /// Returns the key of the run, or one that does not sign.
    pub fn new(plan: &Plan, is_signing: bool) -> Self {
        Self(is_signing.then(|| plan.create_rng("token key", 0).random()))
    }

    pub fn issue_token(&self, object: ObjectDescriptor, holder: NodeIndex, is_writable: bool, now: Duration) -> Token {
        let token = Token { object, holder, is_writable, expiry_s: (now + LIFETIME).as_secs(), mac: None };
        Token { mac: self.compute_mac(&token).map(Into::into), ..token }
    }

    pub fn verify_token(&self, token: &Token, caller: NodeIndex, is_write: bool, now: Duration) -> Result<()> {
        ensure!(token.mac.map(blake3::Hash::from) == self.compute_mac(token), "the token has an invalid MAC");
        ensure!(token.holder == caller, "the token is for node {}, not {caller}", token.holder);
        ensure!(now.as_secs() < token.expiry_s, "the token has expired");
        ensure!(token.is_writable || !is_write, "the token is read-only");
        Ok(())
    }

    fn compute_mac(&self, &Token { object, holder, is_writable, expiry_s, .. }: &Token) -> Option<blake3::Hash> {
        let claims =
            [object.id.0, object.host.into(), object.is_fresh.into(), holder.into(), is_writable.into(), expiry_s];
        Some(blake3::keyed_hash(&self.0?, claims.map(u64::to_le_bytes).as_flattened()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_works_only_unaltered_for_its_holder_and_within_its_rights() {
        let (key, now) = (TokenKey(Some([1; 32])), Duration::ZERO);
        let object = ObjectDescriptor { id: tercet_check::ObjectId(7), host: 1, is_fresh: false };
        let token = key.issue_token(object, 2, false, now);
        key.verify_token(&token, 2, false, now).unwrap();
        for (token, caller, is_write, now) in [
            (token, 3, false, now),
            (token, 2, true, now),
            (token, 2, false, LIFETIME),
            (Token { is_writable: true, ..token }, 2, true, now),
            (Token { mac: None, ..token }, 2, false, now),
        ] {
            assert!(key.verify_token(&token, caller, is_write, now).is_err());
        }
    }
}
