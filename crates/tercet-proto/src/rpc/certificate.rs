//! Certificates: what a giver computes, without contacting the host, to pass a reference.

use std::str::FromStr;
use std::time::Duration;

use smallvec::SmallVec;

use super::classes::TaggedReference;
use super::ids::{Fence, RevokerId, Serial};
use crate::config::{KIB, MAX_WORMHOLE_BYTES};
use crate::crypto::{self, Secret, TAG_BYTES};
use crate::text::{self, BASE32, FORMAT_VERSION, ParseError, serde_as_text};
use crate::wire::{Malformed, Wire, wire_struct};
use crate::{Address, Grant, NodeId, ObjectId, SessionId, Time, address};

const SCHEME: &str = "tercet-certificate";
const SUBJECT: &str = "certificate";
/// Sealing adds an offset of up to 10 bytes and a tag.
pub(super) const MAX_SEALED_WORMHOLE_BYTES: usize = MAX_WORMHOLE_BYTES + 10 + TAG_BYTES;
/// Without the wormhole. The claims with the largest grant and the MAC take less than 1 KiB.
pub(super) const MAX_CERTIFICATE_BYTES: usize = KIB + address::MAX_ADDRESS_BYTES;
/// The object number in the certificate of an unresolved promise. No object has it.
pub(super) const PROMISED_OBJECT_NUMBER: u64 = 0;
/// The charge for an address or a method name, without its text.
const ELEMENT_BYTES: usize = 32;

/// Most hosts have one or two addresses, which then need no allocation.
pub(super) type HostAddresses = SmallVec<[Address; 2]>;

/// The right of one named node to obtain one reference, once, before an expiry.
#[derive(Clone, PartialEq, Eq, derive_more::Debug, derive_more::Display)]
#[debug("Certificate {{ claims: {claims:?}, .. }}")]
#[display("{SCHEME}{FORMAT_VERSION}:{}", BASE32.encode(&self.to_bytes()))]
pub struct Certificate {
    pub(super) claims: Claims,
    /// Authenticates `claims`, and keys the MAC of the recipient's first handshake message.
    pub(super) mac: Secret,
    pub(super) addresses: HostAddresses,
    /// The giver's unacknowledged bytes up to the fence, sealed for the host. May be empty.
    pub(super) wormhole: Vec<u8>,
}

/// The authenticated part of a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Claims {
    pub object: ObjectId,
    /// The host's ID of its session with the giver.
    pub issuer: SessionId,
    /// The giver's reference in that session.
    pub reference: TaggedReference,
    pub recipient: NodeId,
    pub serial: Serial,
    pub fence: Fence,
    /// The giver's estimate of the host's clock.
    pub issued_at: Time,
    pub ttl: Duration,
    pub grant: Grant,
    pub revokers: Vec<RevokerId>,
    /// How long the host may stay silent because of the giver's other recent gifts.
    pub expected_delay: Duration,
}

wire_struct!(Claims {
    object, issuer, reference, recipient, serial, fence, issued_at, ttl, grant,
    revokers <= RevokerId::MAX_DEPTH,
    expected_delay,
});

impl Claims {
    pub fn compute_mac(&self, certificate_key: &Secret) -> Secret {
        crypto::derive_from_value(certificate_key, "mac", self)
    }

    pub fn expiry(&self) -> Time {
        self.issued_at + self.ttl
    }

    pub fn names_promise(&self) -> bool {
        self.object.number == PROMISED_OBJECT_NUMBER
    }
}

impl Certificate {
    /// Returns the object that the certificate claims to name.
    pub fn object_id(&self) -> ObjectId {
        self.claims.object
    }

    /// Returns the only node that can redeem the certificate.
    pub fn recipient(&self) -> NodeId {
        self.claims.recipient
    }

    /// Returns the host's addresses.
    pub fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    /// Returns the position before which the giver's calls run ahead of the recipient's.
    pub fn fence(&self) -> u64 {
        self.claims.fence.end.0
    }

    /// Returns the time from its issue for which the certificate can be redeemed.
    pub fn ttl(&self) -> Duration {
        self.claims.ttl
    }

    /// Returns the restrictions that the giver added.
    pub fn grant(&self) -> &Grant {
        &self.claims.grant
    }

    /// Returns whether the giver can revoke the gift.
    pub fn is_revocable(&self) -> bool {
        !self.claims.revokers.is_empty()
    }

    /// Returns the versioned binary form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![FORMAT_VERSION];
        self.encode(&mut bytes);
        bytes
    }

    /// Parses the output of [`Certificate::to_bytes`]. Only the host can tell whether it is authentic.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ParseError> {
        let (&version, mut body) = bytes.split_first().ok_or_else(|| ParseError::new(SUBJECT, "it is empty"))?;
        text::check_format_version(SUBJECT, version)?;
        // Release 0.1 could append two counts, which only a host of that release needs.
        let certificate = Self::decode(&mut body)
            .ok()
            .filter(|_| body.is_empty() || (u64::decode(&mut body).is_ok() && u64::decode_exact(body).is_ok()));
        certificate.ok_or_else(|| ParseError::new(SUBJECT, "it is truncated or malformed"))
    }

    /// Returns the size of the fields of variable length.
    pub(super) fn count_heap_bytes(&self) -> usize {
        let names = self.addresses.iter().map(|address| match address {
            Address::Name { host, .. } => host.len(),
            Address::Ip(_) => 0,
        });
        let address_bytes: usize = names.map(|length| ELEMENT_BYTES + length).sum();
        address_bytes + count_grant_bytes(&self.claims.grant) + self.wormhole.len()
    }
}

/// Returns the charge for the method names of `grant`.
pub(super) fn count_grant_bytes(grant: &Grant) -> usize {
    grant.allowed_methods().into_iter().flatten().map(|name| ELEMENT_BYTES + name.len()).sum()
}

impl Wire<'_> for Certificate {
    fn encode(&self, output: &mut Vec<u8>) {
        self.claims.encode(output);
        self.mac.encode(output);
        self.addresses.len().encode(output);
        self.addresses.iter().for_each(|address| address.encode(output));
        self.wormhole.as_slice().encode(output);
    }

    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        let (claims, mac) = (Claims::decode(input)?, Wire::decode(input)?);
        let (remaining_bytes, mut addresses) = (input.len(), HostAddresses::new());
        let address_count = Some(usize::decode(input)?).filter(|&count| count <= address::MAX_ADDRESSES);
        for _ in 0..address_count.ok_or(Malformed)? {
            addresses.push(Address::decode(input)?);
        }
        let (address_bytes, wormhole) = (remaining_bytes - input.len(), <&[u8]>::decode(input)?);
        let is_valid = address_bytes <= address::MAX_ADDRESS_BYTES && wormhole.len() <= MAX_SEALED_WORMHOLE_BYTES;
        if is_valid { Ok(Self { claims, mac, addresses, wormhole: wormhole.to_vec() }) } else { Err(Malformed) }
    }
}

impl FromStr for Certificate {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let body = text::strip_scheme(SUBJECT, SCHEME, text)?;
        Self::from_bytes(&BASE32.decode(body.as_bytes()).map_err(|error| ParseError::new(SUBJECT, error))?)
    }
}

serde_as_text!(Certificate, ToString::to_string);
