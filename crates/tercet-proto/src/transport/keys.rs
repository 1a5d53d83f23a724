//! The keys of one direction of a session.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN};

use crate::crypto::{self, Secret, create_nonce};

/// A key seals 2^20 packets of at most 256 KiB, which is within AES-GCM's limit of 2^38.5 bytes.
const EPOCH_BITS: u32 = 20;

/// The key of one range of packet numbers.
pub(super) struct PacketKey {
    epoch: u64,
    key: LessSafeKey,
    /// Masks the nonce, as in TLS 1.3, so that one search cannot attack many keys.
    iv: [u8; NONCE_LEN],
}

impl PacketKey {
    fn new(secret: &Secret, label: &str, number: u64) -> Self {
        let epoch = number >> EPOCH_BITS;
        let secret = crypto::derive_secret(secret, label, &epoch.to_be_bytes());
        let (key, iv) = secret.split_at(AES_128_GCM.key_len());
        Self { epoch, key: crypto::create_aead_key(&AES_128_GCM, key), iv: std::array::from_fn(|index| iv[index]) }
    }

    pub fn covers(&self, number: u64) -> bool {
        number >> EPOCH_BITS == self.epoch
    }

    /// Encrypts `packet[header_length..]` in place, then `body` into `output`, which ends with the tag.
    pub fn seal(&self, number: u64, packet: &mut [u8], header_length: usize, body: &[u8], output: &mut [u8]) {
        let (header, plaintext) = packet.split_at_mut(header_length);
        self.key
            .seal_in_place_scatter(create_nonce(self.iv, number), Aad::from(header), plaintext, body, output)
            .expect("the output has the length of the body and the tag");
    }

    /// Decrypts `packet[header_length..]` in place and returns the plaintext.
    pub fn open<'a>(&self, number: u64, packet: &'a mut [u8], header_length: usize) -> Option<&'a [u8]> {
        let (header, ciphertext) = packet.split_at_mut(header_length);
        Some(self.key.open_in_place(create_nonce(self.iv, number), Aad::from(header), ciphertext).ok()?)
    }
}

pub(super) struct KeySchedule {
    secret: Secret,
    /// The latest epoch's key. It takes about 700 bytes, so an idle session drops it.
    pub current: Option<Arc<PacketKey>>,
}

impl KeySchedule {
    pub fn new(secret: Secret) -> Self {
        Self { secret, current: None }
    }

    /// Returns the key for sending packet `number`.
    pub fn rotate_to(&mut self, number: u64) -> &Arc<PacketKey> {
        self.current.take_if(|key| !key.covers(number));
        self.current.get_or_insert_with(|| Arc::new(PacketKey::new(&self.secret, "packet", number)))
    }

    /// Opens a packet of any epoch. Only an authentic packet rotates the key.
    pub fn open<'a>(&mut self, number: u64, packet: &'a mut [u8], header_length: usize) -> Option<&'a [u8]> {
        if let Some(key) = self.current.as_ref().filter(|key| key.covers(number)) {
            return key.open(number, packet, header_length);
        }
        let key = PacketKey::new(&self.secret, "packet", number);
        let plaintext = key.open(number, packet, header_length)?;
        if self.current.as_ref().is_none_or(|current| current.epoch < key.epoch) {
            self.current = Some(Arc::new(key));
        }
        Some(plaintext)
    }

    /// Wormhole bytes have a key of their own, so they cannot pass as a packet.
    pub fn derive_wormhole_key(&self, serial: u64) -> PacketKey {
        PacketKey::new(&self.secret, "wormhole", serial)
    }

    pub fn derive_certificate_key(&self) -> Secret {
        crypto::derive_secret(&self.secret, "certificate", &[])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seal_packet(key: &PacketKey, number: u64) -> Vec<u8> {
        let (mut packet, mut output) = (b"headframes".to_vec(), [0; 4 + crypto::TAG_BYTES]);
        key.seal(number, &mut packet, 4, b"body", &mut output);
        [&packet[..], &output].concat()
    }

    #[test]
    fn open_reordered_packets_across_a_rotation() {
        let (mut sender, mut receiver) = (KeySchedule::new([1; 32]), KeySchedule::new([1; 32]));
        let (last, first) = ((1 << EPOCH_BITS) - 1, 1 << EPOCH_BITS);
        let mut old_packet = seal_packet(sender.rotate_to(last), last);
        let mut unrotated_packet = seal_packet(sender.rotate_to(last), first);
        let mut new_packet = seal_packet(sender.rotate_to(first), first);

        assert_eq!(receiver.open(first, &mut unrotated_packet, 4), None);
        assert!(receiver.current.is_none());
        assert_eq!(receiver.open(first, &mut new_packet, 4), Some(&b"framesbody"[..]));
        assert_eq!(receiver.open(last, &mut old_packet, 4), Some(&b"framesbody"[..]));
        assert!(receiver.current.unwrap().covers(first));
    }
}
