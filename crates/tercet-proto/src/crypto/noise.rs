//! Runs `snow` on the aws-lc-rs primitives, whose X25519 takes half the time of its default.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey};
use sha2::Digest;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, Error};

use super::{KeyPair, Secret, TAG_BYTES, create_aead_key, create_nonce};

const PATTERN: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
/// The bytes that Noise adds to a handshake payload: an ephemeral key and a tag.
pub(crate) const OVERHEAD_BYTES: usize = 32 + TAG_BYTES;

/// Configures one side of a handshake. `ephemeral_key` must be random and used once.
pub(crate) fn create_builder<'a>(
    prologue: &'a [u8],
    pre_shared_key: &'a Secret,
    ephemeral_key: Arc<KeyPair>,
) -> Result<Builder<'a>, Error> {
    let resolver = Box::new(Resolver { ephemeral_key });
    Builder::with_resolver(PATTERN.parse()?, resolver).prologue(prologue)?.psk(0, pre_shared_key)
}

struct Resolver {
    ephemeral_key: Arc<KeyPair>,
}

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(NoRandomness))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(X25519(self.ephemeral_key.clone())))
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::new(Sha256(sha2::Sha256::new())))
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(AesGcm(Secret::default())))
    }
}

/// The endpoint owns all randomness.
struct NoRandomness;

impl Random for NoRandomness {
    fn try_fill_bytes(&mut self, _: &mut [u8]) -> Result<(), Error> {
        Err(Error::Rng)
    }
}

/// The ephemeral key, which is the pattern's only key.
struct X25519(Arc<KeyPair>);

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, _: &[u8]) {
        unreachable!("the pattern has no static key");
    }

    fn generate(&mut self, _: &mut dyn Random) -> Result<(), Error> {
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.0.public_key
    }

    fn privkey(&self) -> &[u8] {
        unreachable!("no key pair is exported")
    }

    /// `snow` passes buffers that are longer than a key.
    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), Error> {
        output[..32].copy_from_slice(&self.0.agree(&public_key[..32]).ok_or(Error::Dh)?);
        Ok(())
    }
}

/// Unlike the incremental digest of aws-lc-rs, this one does not allocate.
struct Sha256(sha2::Sha256);

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        64
    }

    fn hash_len(&self) -> usize {
        32
    }

    fn reset(&mut self) {
        self.0.reset();
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self, output: &mut [u8]) {
        output[..32].copy_from_slice(&self.0.finalize_reset());
    }
}

/// Expands its key on use, because `snow` sets several keys that the handshake never uses.
struct AesGcm(Secret);

impl AesGcm {
    fn expand_key(&self) -> LessSafeKey {
        create_aead_key(&AES_256_GCM, &self.0)
    }
}

impl Cipher for AesGcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &Secret) {
        self.0 = *key;
    }

    fn encrypt(&self, nonce: u64, associated_data: &[u8], plaintext: &[u8], output: &mut [u8]) -> usize {
        let (body, tag) = output[..plaintext.len() + TAG_BYTES].split_at_mut(plaintext.len());
        self.expand_key()
            .seal_out_of_place_scatter(
                create_nonce([0; _], nonce),
                Aad::from(associated_data),
                plaintext,
                body,
                &[],
                tag,
            )
            .expect("the output has the length of the plaintext and the tag");
        plaintext.len() + TAG_BYTES
    }

    fn decrypt(&self, nonce: u64, associated_data: &[u8], input: &[u8], output: &mut [u8]) -> Result<usize, Error> {
        let (body, tag) = input.split_last_chunk::<TAG_BYTES>().ok_or(Error::Decrypt)?;
        let output = output.get_mut(..body.len()).ok_or(Error::Decrypt)?;
        self.expand_key()
            .open_separate_gather(create_nonce([0; _], nonce), Aad::from(associated_data), body, tag, output)
            .map_err(|_| Error::Decrypt)?;
        Ok(body.len())
    }
}
