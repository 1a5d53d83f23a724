//! URIs and certificates as command-line arguments. No error here repeats the argument, which may be a secret.

use std::path::Path;
use std::{env, fs, io};

use anyhow::{Context, Result, bail, ensure};
use tercet::{Address, Certificate, Node, NodeId, Reference, ReferenceError, Remote, SessionError, Uri};

use crate::terminal::claim_standard_input;

/// A way to obtain a reference.
pub enum Target {
    Uri(Uri),
    Certificate(Box<Certificate>),
}

impl Target {
    pub fn parse(text: &str) -> Result<Self> {
        if text.starts_with("tercet-certificate") {
            return Ok(Self::Certificate(Box::new(text.parse()?)));
        }
        ensure!(!text.starts_with("tercet-key"), "the target is a node key, not a URI or a certificate");
        match text.parse() {
            Ok(uri) => Ok(Self::Uri(uri)),
            Err(_) if Path::new(text).is_file() => bail!("{text:?} is a file; write @{text} to read it"),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the host's ID and addresses.
    pub fn get_host(&self) -> (NodeId, &[Address]) {
        match self {
            Self::Uri(uri) => (uri.node_id(), uri.addresses()),
            Self::Certificate(certificate) => (certificate.object_id().host(), certificate.addresses()),
        }
    }

    /// Returns a reference that the host has confirmed.
    pub async fn acquire_reference(&self, node: &Node) -> Result<Reference> {
        let result = match self {
            Self::Uri(uri) if uri.node_id() == node.id() => {
                bail!("--key is the host's own key; create another with `tercet keygen`")
            }
            Self::Uri(uri) => node.connect(uri).await,
            Self::Certificate(certificate) if certificate.recipient() != node.id() => {
                bail!("the certificate is for node {}; pass that node's key with --key", certificate.recipient())
            }
            Self::Certificate(certificate) => {
                let reference: Reference = node.redeem(Certificate::clone(certificate));
                reference.ready().await.map(|()| reference)
            }
        };
        result.map_err(|error| self.explain_error(error))
    }

    /// Adds the host's addresses to the error of a connection attempt.
    pub fn explain_error(&self, error: ReferenceError) -> anyhow::Error {
        let hint = match error {
            ReferenceError::Session(SessionError::PeerRefused(_)) => " (pass --key with a key that it allows)",
            ReferenceError::HandoffTimeout { .. } | ReferenceError::Session(SessionError::HandshakeTimeout { .. }) => {
                " (--connect-timeout sets handoff_timeout)"
            }
            _ => "",
        };
        anyhow::Error::new(error)
            .context(format!("cannot obtain a reference from {}{hint}", format_addresses(self.get_host().1)))
    }
}

/// Returns the text of `@FILE`, of standard input for `@-`, of the variable `env:NAME`, or else `argument` itself.
pub fn read_argument(argument: &str) -> Result<String> {
    let text = if argument == "@-" {
        io::read_to_string(claim_standard_input()?).context("cannot read standard input")?
    } else if let Some(path) = argument.strip_prefix('@') {
        fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?
    } else if let Some(name) = argument.strip_prefix("env:") {
        env::var(name).ok().with_context(|| format!("environment variable {name:?} is not set, or is not UTF-8"))?
    } else {
        argument.to_owned()
    };
    let text = text.trim_start_matches('\u{feff}').trim();
    ensure!(!text.is_empty(), "{argument:?} is empty");
    Ok(text.to_owned())
}

fn format_addresses(addresses: &[Address]) -> String {
    if addresses.is_empty() {
        return "a host without addresses".to_owned();
    }
    addresses.iter().map(Address::to_string).collect::<Vec<_>>().join(", ")
}
