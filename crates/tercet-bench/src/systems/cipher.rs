//! AES-GCM records for the floors. The key is a constant: this is a cost model and provides no security.

use anyhow::{Context, Result};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

const TAG_BYTES: usize = 16;
/// A record consists of a nonce, the ciphertext and a tag.
pub const OVERHEAD_BYTES: usize = NONCE_LEN + TAG_BYTES;

pub struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new() -> Result<Self> {
        Ok(Self(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16])?)))
    }

    /// Encrypts `plaintext` into the start of `buffer`, and returns the length of the record.
    pub fn seal_record(&self, plaintext: &[u8], buffer: &mut [u8]) -> Result<usize> {
        let nonce: [u8; NONCE_LEN] = rand::random::<u128>().to_le_bytes()[..NONCE_LEN].try_into()?;
        buffer[..NONCE_LEN].copy_from_slice(&nonce);
        let (ciphertext, tag) = buffer[NONCE_LEN..].split_at_mut(plaintext.len());
        let nonce = Nonce::assume_unique_for_key(nonce);
        self.0.seal_out_of_place_scatter(nonce, Aad::empty(), plaintext, ciphertext, &[], &mut tag[..TAG_BYTES])?;
        Ok(plaintext.len() + OVERHEAD_BYTES)
    }

    /// Decrypts `record` in place, and returns the plaintext.
    pub fn open_record<'a>(&self, record: &'a mut [u8]) -> Result<&'a [u8]> {
        let (nonce, ciphertext) = record.split_first_chunk_mut().context("the record is shorter than a nonce")?;
        Ok(self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), ciphertext)?)
    }
}
