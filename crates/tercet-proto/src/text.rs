//! Shared parts of the text forms of keys, node IDs, URIs and certificates.

use std::sync::LazyLock;

use data_encoding::{BASE32_NOPAD, Encoding};

/// The version in the prefix of every stored text form.
pub(crate) const FORMAT_VERSION: u8 = 1;

/// Lowercase RFC 4648 base32 without padding.
pub(crate) static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut specification = BASE32_NOPAD.specification();
    specification.symbols.make_ascii_lowercase();
    specification.encoding().expect("the lowercase base32 alphabet is valid")
});

/// Text or bytes that do not hold the expected value. The message never repeats a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {subject}: {cause}")]
pub struct ParseError {
    subject: &'static str,
    cause: String,
}

impl ParseError {
    pub(crate) fn new(subject: &'static str, cause: impl ToString) -> Self {
        Self { subject, cause: cause.to_string() }
    }
}

/// Returns what follows `{scheme}{FORMAT_VERSION}:`, ignoring surrounding whitespace and a byte order mark.
pub(crate) fn strip_scheme<'a>(subject: &'static str, scheme: &str, text: &'a str) -> Result<&'a str, ParseError> {
    let text = text.trim_start_matches('\u{feff}').trim();
    let (version, body) = text
        .strip_prefix(scheme)
        .and_then(|text| text.split_once(':'))
        .and_then(|(version, body)| Some((version.parse().ok()?, body)))
        .ok_or_else(|| ParseError::new(subject, format!("expected the prefix `{scheme}{FORMAT_VERSION}:`")))?;
    check_format_version(subject, version).map(|()| body)
}

pub(crate) fn check_format_version(subject: &'static str, version: u8) -> Result<(), ParseError> {
    if version == FORMAT_VERSION {
        return Ok(());
    }
    Err(ParseError::new(subject, format!("format version {version} is not supported; expected {FORMAT_VERSION}")))
}

pub(crate) fn decode_array<const N: usize>(subject: &'static str, text: &str) -> Result<[u8; N], ParseError> {
    BASE32.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok()).ok_or_else(|| {
        let (expected, actual) = (BASE32.encode_len(N), text.chars().count());
        ParseError::new(subject, format!("expected {expected} characters of base32 (a-z, 2-7); the text has {actual}"))
    })
}

/// Implements serde through `Display` (or `$to_text`) and `FromStr`.
macro_rules! serde_as_text {
    ($type:ty, $to_text:path) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(&$to_text(self))
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

pub(crate) use serde_as_text;
