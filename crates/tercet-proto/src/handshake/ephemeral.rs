//! Ephemeral X25519 keys.

use zeroize::Zeroizing;

use crate::crypto::{BoxedSecret, Entropy, KeyPair};

/// A key for one handshake.
pub(super) enum EphemeralKey {
    Computed(KeyPair),
    /// The job computes the public key.
    Secret(BoxedSecret),
}

impl EphemeralKey {
    fn generate(entropy: &mut Entropy) -> Self {
        let mut secret = Box::new(Zeroizing::new([0; _]));
        entropy.fill(&mut **secret);
        Self::Secret(secret)
    }

    pub fn into_key_pair(self) -> KeyPair {
        match self {
            Self::Computed(key_pair) => key_pair,
            Self::Secret(secret) => KeyPair::new(&secret),
        }
    }
}

/// Keys that were computed ahead of their use.
#[derive(Default)]
pub(super) struct SpareKeys {
    keys: Vec<KeyPair>,
    /// A forked child must not use its parent's keys.
    process_id: u32,
}

impl SpareKeys {
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn compute_key(&mut self, entropy: &mut Entropy) {
        self.discard_inherited_keys();
        self.keys.push(EphemeralKey::generate(entropy).into_key_pair());
    }

    /// Returns a spare key, or else a new one.
    pub fn take_key(&mut self, entropy: &mut Entropy) -> EphemeralKey {
        if !self.keys.is_empty() {
            self.discard_inherited_keys();
        }
        self.keys.pop().map_or_else(|| EphemeralKey::generate(entropy), EphemeralKey::Computed)
    }

    fn discard_inherited_keys(&mut self) {
        if std::mem::replace(&mut self.process_id, std::process::id()) != self.process_id {
            self.keys.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn use_each_spare_key_once_and_none_of_another_process() {
        let (mut spare_keys, mut entropy) = (SpareKeys::default(), Entropy::system());
        (0..4).for_each(|_| spare_keys.compute_key(&mut entropy));
        let mut unused: BTreeSet<_> = spare_keys.keys.iter().map(|key| key.public_key).collect();
        let is_spare = [0, 0, 1, 0].map(|process_id_offset| {
            spare_keys.process_id += process_id_offset;
            unused.remove(&spare_keys.take_key(&mut entropy).into_key_pair().public_key)
        });
        assert_eq!(is_spare, [true, true, false, false]);
    }
}
