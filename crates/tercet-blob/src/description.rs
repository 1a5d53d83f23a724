//! What identifies a blob's content.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::ParseError;

/// The hash and the length of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The BLAKE3 hash of the content.
    pub hash: BlobHash,
    /// The length in bytes.
    pub length: u64,
}

/// The BLAKE3 hash of a blob's content. Its text form has 64 hexadecimal digits, as `b3sum` prints them.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, derive_more::Debug, derive_more::Display)]
#[debug("BlobHash({_0})")]
#[serde(into = "String", try_from = "String")]
pub struct BlobHash(pub(crate) blake3::Hash);

impl BlobHash {
    /// Returns the hash of `content`.
    pub fn compute(content: &[u8]) -> Self {
        Self(blake3::hash(content))
    }

    /// Returns the 32 bytes of the hash.
    pub fn as_bytes(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }
}

impl From<[u8; 32]> for BlobHash {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes.into())
    }
}

impl FromStr for BlobHash {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        text.parse().map(Self).map_err(|error| ParseError(format!("invalid blob hash: {error}")))
    }
}

impl TryFrom<String> for BlobHash {
    type Error = ParseError;

    fn try_from(text: String) -> Result<Self, ParseError> {
        text.parse()
    }
}

impl From<BlobHash> for String {
    fn from(hash: BlobHash) -> Self {
        hash.to_string()
    }
}
