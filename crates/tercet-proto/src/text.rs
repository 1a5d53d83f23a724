//! Shared parts of the text forms of keys, node IDs, URIs and certificates.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use data_encoding::{BASE32_NOPAD, Encoding};
use zeroize::Zeroizing;

use crate::{NodeKey, RacyLazy};

/// The most bytes in a key file or a URI file.
const MAX_FILE_BYTES: usize = 65_536;
/// The version in the prefix of every stored text form.
pub(crate) const FORMAT_VERSION: u8 = 1;

/// Lowercase RFC 4648 base32 without padding.
pub(crate) static BASE32: RacyLazy<Encoding> = RacyLazy::new(|| {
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

/// What [`write_secret_file`] does with a file that is already at its path.
pub(crate) enum IfExists {
    Fail,
    /// Replaces the target of a symbolic link, and no key file.
    Replace,
}

/// Atomically and durably writes one line to a file with mode 0600.
pub(crate) fn write_secret_file(path: &Path, text: String, if_exists: IfExists) -> io::Result<()> {
    let (text, mut path) = (Zeroizing::new(text), std::path::absolute(path)?);
    if let IfExists::Replace = if_exists {
        path = find_replaceable_file(path)?;
    }
    let directory = path.parent().unwrap_or(&path);
    // Opening it can fail, which must leave an earlier file in place.
    let directory_file = cfg!(unix).then(|| File::open(directory)).transpose()?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    writeln!(file, "{}", *text)?;
    file.as_file().sync_all()?;
    match if_exists {
        IfExists::Fail => file.persist_noclobber(&path)?,
        IfExists::Replace => file.persist(&path)?,
    };
    directory_file.map_or(Ok(()), |directory| directory.sync_all())
}

/// Follows the symbolic links of `path`, whose target need not exist.
fn find_replaceable_file(mut path: PathBuf) -> io::Result<PathBuf> {
    let refuse = |cause| Err(io::Error::new(io::ErrorKind::InvalidInput, format!("{path:?} {cause}")));
    match path.metadata() {
        // Renaming would also replace a device or a pipe.
        Ok(metadata) if !metadata.is_file() => return refuse("is not a regular file"),
        Ok(_) if NodeKey::load(&path).is_ok() => return refuse("is a key file, and is never overwritten"),
        // A cycle of links is such an error.
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    while let Ok(target) = path.read_link() {
        path.pop();
        path.push(target);
    }
    Ok(path)
}

pub(crate) fn read_secret_file<T: FromStr<Err = ParseError>>(path: &Path) -> io::Result<T> {
    // A buffer that grew would leave copies behind.
    let mut text = Zeroizing::new(String::with_capacity(MAX_FILE_BYTES + 1));
    if File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_string(&mut text)? > MAX_FILE_BYTES {
        let cause = format!("the file exceeds the limit of {MAX_FILE_BYTES} bytes for a key or a URI");
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    text.parse().map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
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

/// Replaces what may be a key or the secret of a URI, for an error that quotes its input.
#[doc(hidden)]
pub fn redact_secrets(text: &str) -> String {
    /// Longer than any word in a name or setting, and shorter than any secret.
    const MIN_SECRET_LENGTH: usize = 24;
    let is_delimiter = |character: char| !character.is_ascii_alphanumeric();
    let redact_word = |part: &str| match part.trim_end_matches(is_delimiter) {
        word if word.len() >= MIN_SECRET_LENGTH => format!("REDACTED{}", &part[word.len()..]),
        _ => part.to_owned(),
    };
    text.split_inclusive(is_delimiter).map(redact_word).collect()
}
