//! The application's name of a persistent object.

use std::sync::Arc;

use crate::wire::{Malformed, Wire};

const MAX_KEY_BYTES: usize = 255;

/// The name under which a host stores a persistent object. It must never name another object, since old references would
/// then reach that one. Holders cannot read it.
///
/// ```
/// # use tercet_proto::ObjectKey;
/// assert_eq!(ObjectKey::new("outputs/17")?.as_bytes(), b"outputs/17");
/// assert_eq!(ObjectKey::from(17).as_bytes(), 17u64.to_be_bytes());
/// # Ok::<_, Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Debug)]
#[debug("ObjectKey(\"{}\")", _0.escape_ascii())]
pub struct ObjectKey(Arc<[u8]>);

/// A key that is empty or too long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an object key must have 1 to {MAX_KEY_BYTES} bytes, but has {byte_count}")]
pub struct ObjectKeyError {
    byte_count: usize,
}

impl ObjectKey {
    /// Creates a key of 1 to 255 bytes.
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Self, ObjectKeyError> {
        match bytes.as_ref().len() {
            1..=MAX_KEY_BYTES => Ok(Self(bytes.as_ref().into())),
            byte_count => Err(ObjectKeyError { byte_count }),
        }
    }

    /// Returns the key's bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// The key has the big-endian bytes of the number.
impl From<u64> for ObjectKey {
    fn from(number: u64) -> Self {
        Self(number.to_be_bytes().into())
    }
}

impl Wire<'_> for ObjectKey {
    fn encode(&self, output: &mut Vec<u8>) {
        self.as_bytes().encode(output);
    }

    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        Self::new(<&[u8]>::decode(input)?).map_err(|_| Malformed)
    }
}
