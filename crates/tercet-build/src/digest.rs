//! The names of blobs.

use std::{fmt, fs::File, io, path::Path};

use futures_util::stream;
use serde::{Deserialize, Serialize};
use sha2::Digest as _;
use tercet::ByteStream;

/// The algorithm of a [`Digest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum HashFunction {
    /// BLAKE3.
    Blake3,
    /// SHA-256, which is Bazel's default.
    Sha256,
}

/// Names a blob by its content.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest {
    /// The algorithm of `hash`.
    pub function: HashFunction,
    /// The hash of the content.
    #[serde(with = "serde_bytes")]
    pub hash: [u8; 32],
    /// The length of the content in bytes.
    pub size: u64,
}

impl Digest {
    /// Computes the digest of `content`.
    pub fn hash_bytes(function: HashFunction, content: &[u8]) -> Self {
        let mut hasher = Hasher::new(function);
        hasher.update(content);
        hasher.finish()
    }

    /// Computes the digest of the file at `path`. It blocks the thread.
    pub fn hash_file(function: HashFunction, path: &Path) -> io::Result<Self> {
        Self::hash_reader(function, File::open(path)?)
    }

    pub(crate) fn hash_reader(function: HashFunction, reader: impl io::Read) -> io::Result<Self> {
        let mut hasher = Hasher::new(function);
        io::copy(&mut io::BufReader::with_capacity(64 << 10, reader), &mut hasher)?;
        Ok(hasher.finish())
    }

    /// Returns the bytes of `data`, followed by an [`io::ErrorKind::InvalidData`] error unless they have this digest.
    pub fn verify_stream(self, data: ByteStream) -> ByteStream {
        let state = (data, Hasher::new(self.function));
        ByteStream::from_stream(stream::try_unfold(state, move |(mut data, mut hasher)| async move {
            let chunk = data.chunk().await?.inspect(|chunk| hasher.update(chunk));
            match chunk {
                Some(chunk) if hasher.size <= self.size => Ok(Some((chunk, (data, hasher)))),
                None if hasher.finish() == self => Ok(None),
                _ => Err(io::Error::new(io::ErrorKind::InvalidData, format!("the content does not match {self}"))),
            }
        }))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", hex::encode(self.hash), self.size)
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}({self})", self.function)
    }
}

pub(crate) struct Hasher {
    state: HasherState,
    size: u64,
}

enum HasherState {
    Blake3(Box<blake3::Hasher>),
    Sha256(sha2::Sha256),
}

impl Hasher {
    pub fn new(function: HashFunction) -> Self {
        let state = match function {
            HashFunction::Blake3 => HasherState::Blake3(Box::default()),
            HashFunction::Sha256 => HasherState::Sha256(sha2::Sha256::new()),
        };
        Self { state, size: 0 }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.size += bytes.len() as u64;
        match &mut self.state {
            HasherState::Blake3(state) => _ = state.update(bytes),
            HasherState::Sha256(state) => state.update(bytes),
        }
    }

    pub fn finish(&self) -> Digest {
        let (function, hash) = match &self.state {
            HasherState::Blake3(state) => (HashFunction::Blake3, state.finalize().into()),
            HasherState::Sha256(state) => (HashFunction::Sha256, state.clone().finalize().into()),
        };
        Digest { function, hash, size: self.size }
    }
}

impl io::Write for Hasher {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
