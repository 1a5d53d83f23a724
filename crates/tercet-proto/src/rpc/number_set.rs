//! A set of serials or revokers, with their expiries.

use std::collections::BTreeMap;

use super::frame::NumberBlock;
use crate::Time;
use crate::wire::{Malformed, Wire};

pub(super) const RECORD_BYTES: usize = 48;

/// Serials and revokers are consecutive, so each record is the bitmap of a [`NumberBlock`] with its last expiry.
#[derive(Clone, Default, derive_more::Deref, derive_more::DerefMut)]
pub(super) struct NumberSet(BTreeMap<u64, (u64, Time)>);

impl NumberSet {
    /// Returns whether all numbers of `block` are new.
    pub fn insert_block(&mut self, block: NumberBlock, expiry: Time) -> bool {
        let (bitmap, last_expiry) = self.entry(block.index).or_default();
        *last_expiry = expiry.max(*last_expiry);
        std::mem::replace(bitmap, *bitmap | block.bitmap) & block.bitmap == 0
    }

    pub fn contains(&self, number: u64) -> bool {
        self.get_bits_from(number) & 1 == 1
    }

    pub fn count_bytes(&self) -> usize {
        self.len() * RECORD_BYTES
    }

    /// Bit 0 of the result stands for `number`. The bits beyond its block are zero.
    pub(super) fn get_bits_from(&self, number: u64) -> u64 {
        self.get(&(number / 64)).map_or(0, |&(bitmap, _)| bitmap >> (number % 64))
    }
}

impl Wire<'_> for NumberSet {
    fn encode(&self, output: &mut Vec<u8>) {
        self.len().encode(output);
        for (&index, &(bitmap, last_expiry)) in self.iter() {
            NumberBlock { index, bitmap }.encode(output);
            last_expiry.encode(output);
        }
    }

    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        let mut set = Self::default();
        for _ in 0..usize::decode(input)? {
            set.insert_block(NumberBlock::decode(input)?, Time::decode(input)?);
        }
        Ok(set)
    }
}
