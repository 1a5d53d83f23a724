//! The names in an interface, by which mistakes are caught before the first call.

use std::borrow::Cow;

use crate::replica_set::mix_hash;
use crate::{Grant, ReferenceError};

/// The method that every object answers with its description. No Rust identifier has this name.
pub const DESCRIBE_METHOD: &str = "$describe";
/// The most that the confirmation of a lookup carries.
const MAX_SENT_BYTES: usize = 512;
/// Takes the place of the methods of an interface whose summary is too long to send. The next line is a Bloom filter of them.
const ANY_METHOD: &str = "*";
const MAX_NAME_BYTES: usize = 100;
/// Each byte of the filter is `FILTER_BASE` and six bits.
const FILTER_BYTES: usize = 400;
const FILTER_BASE: u8 = b'@';
const BITS_PER_METHOD: u64 = 8;

/// The name of an interface and then the names of its methods, one on each line.
pub(crate) struct InterfaceSummary(pub Cow<'static, str>);

impl InterfaceSummary {
    pub(crate) fn name(&self) -> &str {
        self.0.lines().next().unwrap_or_default()
    }

    pub(crate) fn has_method(&self, name: &str) -> bool {
        self.methods().any(|method| method == name)
    }

    /// Returns the text to send.
    pub(crate) fn abbreviate(&self) -> Cow<'static, str> {
        if self.0.len() <= MAX_SENT_BYTES {
            return self.0.clone();
        }
        let mut filter = [FILTER_BASE; FILTER_BYTES];
        self.methods().flat_map(list_filter_bits).for_each(|(index, mask)| filter[index] |= mask);
        let name = &self.name()[..self.name().floor_char_boundary(MAX_NAME_BYTES)];
        format!("{name}\n{ANY_METHOD}\n{}", String::from_utf8_lossy(&filter)).into()
    }

    /// Fails if no call could succeed. A stricter rule would forbid renaming a trait or adding a method during a
    /// rolling upgrade.
    pub(crate) fn check_compatibility(&self, actual: &Self) -> Result<(), ReferenceError> {
        if self.is_unknown() || self.methods().any(|method| actual.may_have_method(method)) {
            return Ok(());
        }
        Err(ReferenceError::InterfaceMismatch { expected: self.name().into(), actual: actual.name().into() })
    }

    pub(crate) fn check_grant(&self, grant: &Grant) -> Result<(), ReferenceError> {
        let is_known = |method: &str| method == DESCRIBE_METHOD || self.has_method(method);
        match grant.allowed_methods().into_iter().flatten().find(|method| !is_known(method)) {
            Some(method) if !self.is_unknown() => {
                Err(ReferenceError::UnknownGrantMethod { interface: self.name().into(), method: method.into() })
            }
            _ => Ok(()),
        }
    }

    fn may_have_method(&self, name: &str) -> bool {
        if !self.is_unknown() {
            return self.has_method(name);
        }
        let filter = self.methods().nth(1).map(str::as_bytes).filter(|filter| filter.len() == FILTER_BYTES);
        filter.is_none_or(|filter| list_filter_bits(name).all(|(index, mask)| filter[index] & mask != 0))
    }

    fn is_unknown(&self) -> bool {
        self.methods().next().is_none_or(|method| method == ANY_METHOD)
    }

    fn methods(&self) -> impl Iterator<Item = &str> {
        self.0.lines().skip(1)
    }
}

/// Returns the index and the mask of each bit that `method` sets in a filter.
fn list_filter_bits(method: &str) -> impl Iterator<Item = (usize, u8)> {
    let hash = method.bytes().map(u64::from).fold(0, mix_hash);
    let bits = (0..BITS_PER_METHOD).map(move |round| mix_hash(hash, round) % (6 * FILTER_BYTES as u64));
    bits.map(|bit| (bit as usize / 6, 1 << (bit % 6)))
}
