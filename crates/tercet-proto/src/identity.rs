//! Node keys, node IDs and object IDs.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::{fmt, io};

use zeroize::Zeroizing;

use crate::crypto::{self, Entropy, KeyPair, Secret};
use crate::text::{self, BASE32, FORMAT_VERSION, IfExists, ParseError, serde_as_text};
use crate::wire::wire_struct;

const KEY_SCHEME: &str = "tercet-key";

/// A node's identity: its X25519 public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Debug)]
#[debug("NodeId({self:.10})")]
pub struct NodeId([u8; 32]);

impl NodeId {
    /// Returns the first eight bytes, which make a cheaper key for an index that tolerates collisions.
    pub(crate) fn prefix(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|index| self.0[index]))
    }

    /// Wraps an X25519 public key.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the X25519 public key.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&BASE32.encode(&self.0))
    }
}

impl FromStr for NodeId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        text::decode_array("node ID", text.trim_start_matches('\u{feff}').trim()).map(Self)
    }
}

wire_struct!(NodeId { 0 });
serde_as_text!(NodeId, ToString::to_string);

/// A node's private key. `Debug` shows only the node ID.
///
/// ```
/// # use tercet_proto::NodeKey;
/// # let directory = tempfile::tempdir()?;
/// # let path = directory.path().join("shard.key");
/// let key = NodeKey::generate();
/// key.save(&path)?;
/// assert_eq!(NodeKey::load(&path)?.id(), key.id());
/// # Ok::<_, Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, derive_more::Debug)]
#[debug("NodeKey {{ id: {:?}, .. }}", self.id())]
pub struct NodeKey(Arc<PrivateKey>);

/// Shared by all clones, so that there is one copy to erase.
struct PrivateKey {
    secret: Zeroizing<Secret>,
    key_pair: KeyPair,
}

impl NodeKey {
    /// Generates a key from the operating system's random source.
    pub fn generate() -> Self {
        Self::from_bytes(Entropy::system().generate_bytes())
    }

    /// Uses `bytes`, which must be secret and uniformly random, as the private key.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Arc::new(PrivateKey { key_pair: KeyPair::new(&bytes), secret: Zeroizing::new(bytes) }))
    }

    /// Returns the public identity of this key.
    pub fn id(&self) -> NodeId {
        NodeId(self.0.key_pair.public_key)
    }

    /// Returns the secret text form, which [`FromStr`] parses.
    pub fn expose(&self) -> String {
        format!("{KEY_SCHEME}{FORMAT_VERSION}:{}", *Zeroizing::new(BASE32.encode(&*self.0.secret)))
    }

    /// Reads a key file.
    pub fn load(path: impl AsRef<Path>) -> io::Result<Self> {
        text::read_secret_file(path.as_ref())
    }

    /// Reads a key file, after creating it with a new key if it does not exist. Processes that race get the same key.
    pub fn load_or_generate(path: impl AsRef<Path>) -> io::Result<Self> {
        if !path.as_ref().try_exists()?
            && let Err(error) = Self::generate().save(&path)
            && error.kind() != io::ErrorKind::AlreadyExists
        {
            return Err(error);
        }
        Self::load(path)
    }

    /// Atomically and durably creates a key file with mode 0600. Fails if `path` exists.
    pub fn save(&self, path: impl AsRef<Path>) -> io::Result<()> {
        text::write_secret_file(path.as_ref(), self.expose(), IfExists::Fail)
    }

    /// Derives a secret that is the same in every incarnation of this node.
    pub(crate) fn derive_secret(&self, label: &str, input: &[u8]) -> Secret {
        crypto::derive_secret(&self.0.secret, label, input)
    }

    /// Derives the handshake's pre-shared key, or `None` if `peer` is a low-order point.
    pub(crate) fn derive_pre_shared_key(&self, peer: NodeId) -> Option<Secret> {
        self.0.key_pair.agree(&peer.0).map(|agreement| crypto::derive_secret(&agreement, "psk", &[]))
    }
}

impl FromStr for NodeKey {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        text::decode_array("node key", text::strip_scheme("node key", KEY_SCHEME, text)?).map(Self::from_bytes)
    }
}

/// A random value that distinguishes the process starts of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Incarnation(pub [u8; 8]);

wire_struct!(Incarnation { 0 });

/// Marks the number of a persistent object, which is the same in every incarnation of its host.
pub(crate) const PERSISTENT_NUMBER_BIT: u64 = 1 << 63;

/// The identity of an object. It is equal for all references to the object and is never reused. That of a persistent
/// object has a 63-bit hash of its key, and outlasts its host's restarts.
#[derive(Clone, Copy, derive_more::Debug, derive_more::Display)]
#[debug("ObjectId {{ host: {host:?}, incarnation: {:?}, number: {number} }}", self.get_identity().1)]
#[display("{host}/{}/{number}", self.get_identity().1.map_or("persistent".into(), |own| BASE32.encode(&own.0)))]
pub struct ObjectId {
    pub(crate) host: NodeId,
    pub(crate) incarnation: Incarnation,
    pub(crate) number: u64,
}

impl ObjectId {
    /// Returns the node that hosts the object.
    pub fn host(&self) -> NodeId {
        self.host
    }

    /// Returns whether references to the object survive a restart of its host.
    pub fn is_persistent(&self) -> bool {
        self.number & PERSISTENT_NUMBER_BIT != 0
    }

    fn get_identity(&self) -> (NodeId, Option<Incarnation>, u64) {
        (self.host, Some(self.incarnation).filter(|_| !self.is_persistent()), self.number)
    }
}

impl PartialEq for ObjectId {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }
}

impl Eq for ObjectId {}

impl PartialOrd for ObjectId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for ObjectId {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_identity().cmp(&other.get_identity())
    }
}

impl Hash for ObjectId {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_identity().hash(hasher);
    }
}

wire_struct!(ObjectId { host, incarnation, number });
