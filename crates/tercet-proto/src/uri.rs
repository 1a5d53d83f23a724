//! URIs of published objects.

use std::io;
use std::path::Path;
use std::str::FromStr;

use crate::address::MAX_ADDRESSES;
use crate::crypto::Secret;
use crate::text::{self, BASE32, FORMAT_VERSION, IfExists, ParseError, serde_as_text};
use crate::{Address, NodeId, NodeKey};

const SCHEME: &str = "tercet";

/// The name of a published object: `tercet1://SECRET@ADDRESS,ADDRESS/NODE_ID`.
///
/// Whoever knows the URI can call the object. `Debug` therefore omits the secret, and the text form
/// needs an explicit [`Uri::expose`].
///
/// ```
/// # use tercet_proto::{NodeKey, Uri};
/// let uri = Uri::new(&NodeKey::generate(), "shard", ["shard.example:7400".parse()?]);
/// assert_eq!(uri.expose().parse::<Uri>()?, uri);
/// # Ok::<_, Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, PartialEq, Eq, derive_more::Debug)]
pub struct Uri {
    #[debug(skip)]
    pub(crate) secret: Secret,
    node_id: NodeId,
    addresses: Vec<Address>,
}

impl Uri {
    /// Computes the URI under which the node with `key` publishes `name`.
    pub fn new(key: &NodeKey, name: &str, addresses: impl IntoIterator<Item = Address>) -> Self {
        let secret = key.derive_secret("publication", name.as_bytes());
        Self { secret, node_id: key.id(), addresses: addresses.into_iter().collect() }
    }

    /// Returns the host's node ID.
    pub fn node_id(&self) -> NodeId {
        self.node_id
    }

    /// Returns the host's addresses.
    pub fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    /// Returns a URI of the same object at other addresses.
    #[must_use]
    pub fn with_addresses(&self, addresses: impl IntoIterator<Item = Address>) -> Self {
        Self { addresses: addresses.into_iter().collect(), ..*self }
    }

    /// Returns the text form, including the secret.
    pub fn expose(&self) -> String {
        let addresses = self.addresses.iter().map(Address::to_string).collect::<Vec<_>>().join(",");
        format!("{SCHEME}{FORMAT_VERSION}://{}@{addresses}/{}", BASE32.encode(&self.secret), self.node_id)
    }

    /// Reads a file that holds the text form.
    pub fn load(path: impl AsRef<Path>) -> io::Result<Self> {
        text::read_secret_file(path.as_ref())
    }

    /// Atomically and durably writes the text form to a file with mode 0600. It replaces a file at `path`, or the target of
    /// a symbolic link, unless that is a key file.
    pub fn save(&self, path: impl AsRef<Path>) -> io::Result<()> {
        text::write_secret_file(path.as_ref(), self.expose(), IfExists::Replace)
    }
}

impl FromStr for Uri {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let (secret, (addresses, node_id)) = text::strip_scheme("URI", SCHEME, text)?
            .strip_prefix("//")
            .and_then(|body| body.split_once('@'))
            .and_then(|(secret, location)| Some((secret, location.split_once('/')?)))
            .ok_or_else(|| ParseError::new("URI", "expected tercet1://SECRET@ADDRESS/NODE_ID"))?;
        let addresses = addresses.split_terminator(',').map(str::parse).collect::<Result<Vec<_>, _>>()?;
        if addresses.len() > MAX_ADDRESSES {
            return Err(ParseError::new("URI", format!("{} addresses exceed {MAX_ADDRESSES}", addresses.len())));
        }
        Ok(Self { secret: text::decode_array("URI secret", secret)?, node_id: node_id.parse()?, addresses })
    }
}

serde_as_text!(Uri, Uri::expose);
