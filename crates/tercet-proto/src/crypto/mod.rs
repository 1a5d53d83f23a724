//! Thin wrappers of the primitives: X25519 and AES-GCM from aws-lc-rs, and keyed BLAKE3.

mod entropy;
pub(crate) mod keys;

use aws_lc_rs::aead::{Algorithm, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

pub use self::entropy::Entropy;

pub(crate) const TAG_BYTES: usize = 16;
/// More than the stack of any step of a handshake.
const ERASED_STACK_BYTES: usize = if cfg!(debug_assertions) { 48 << 10 } else { 12 << 10 };

pub(crate) type Secret = [u8; 32];
pub(crate) type Tag = [u8; TAG_BYTES];
/// A secret that opens recorded traffic. Moving its owner leaves no copy behind, and dropping it erases it.
pub(crate) type BoxedSecret = Box<Zeroizing<Secret>>;

pub(crate) fn box_secret(secret: &Secret) -> BoxedSecret {
    Box::new(Zeroizing::new(*secret))
}

/// Runs `operation`, and then overwrites the copies of secrets that it left on the stack.
pub(crate) fn run_and_erase_stack<T>(operation: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn run_in_new_frame<T>(operation: impl FnOnce() -> T) -> T {
        operation()
    }
    let result = run_in_new_frame(operation);
    zeroize::zeroize_stack::<ERASED_STACK_BYTES>();
    result
}

/// The protocol's one pseudorandom function, for key derivation and MACs. `label` separates the uses.
pub(crate) fn derive_secret(key: &Secret, label: &str, input: &[u8]) -> Secret {
    blake3::Hasher::new_keyed(key).update(label.as_bytes()).update(&[0]).update(input).finalize().into()
}

/// Like [`derive_secret`], for an `input` that is encoded for this purpose. One call of the hash function is faster.
pub(crate) fn derive_from_value<'a>(key: &Secret, label: &str, input: &impl crate::wire::Wire<'a>) -> Secret {
    let mut bytes = Vec::with_capacity(256);
    bytes.extend_from_slice(label.as_bytes());
    bytes.push(0);
    input.encode(&mut bytes);
    blake3::keyed_hash(key, &bytes).into()
}

pub(crate) fn compute_tag(key: &Secret, label: &str, input: &[u8]) -> Tag {
    let secret = derive_secret(key, label, input);
    std::array::from_fn(|index| secret[index])
}

/// Compares in constant time.
pub(crate) fn is_equal(left: &[u8], right: &[u8]) -> bool {
    left.ct_eq(right).into()
}

pub(crate) fn create_aead_key(algorithm: &'static Algorithm, key: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(algorithm, key).expect("the key has the algorithm's length"))
}

/// XORs the big-endian `counter` into the end of `iv`.
pub(crate) fn create_nonce(mut iv: [u8; NONCE_LEN], counter: u64) -> Nonce {
    iv[4..].iter_mut().zip(counter.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    Nonce::assume_unique_for_key(iv)
}

/// An X25519 key pair.
pub(crate) struct KeyPair {
    private_key: PrivateKey,
    pub public_key: [u8; 32],
}

impl KeyPair {
    pub fn new(secret: &Secret) -> Self {
        let private_key = PrivateKey::from_private_key(&X25519, secret).expect("any 32 bytes are an X25519 key");
        let public_key = private_key.compute_public_key().expect("an X25519 key has a public key");
        Self { public_key: public_key.as_ref().try_into().expect("an X25519 public key has 32 bytes"), private_key }
    }

    /// Returns the shared secret. aws-lc-rs rejects an all-zero result.
    pub fn agree(&self, public_key: &[u8]) -> Option<Secret> {
        let public_key = UnparsedPublicKey::new(&X25519, public_key);
        agreement::agree(&self.private_key, public_key, (), |secret| secret.try_into().map_err(drop)).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derive_the_same_secret_from_a_value_and_from_its_bytes() {
        assert_eq!(derive_from_value(&[1; 32], "mac", &[2; 300]), derive_secret(&[1; 32], "mac", &[2; 300]));
    }

    #[test]
    fn reject_all_zero_agreement() {
        assert_eq!(KeyPair::new(&[7; 32]).agree(&[0; 32]), None);
    }
}
