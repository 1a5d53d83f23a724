//! The encrypted self-description in each handshake message.
//!
//! Each parameter has an ID and a length, and the ID 0 ends the list. A node skips the IDs that it does not know, so a
//! later release can add parameters. Each added one needs a default, for the releases that do not send it.

use std::time::Duration;

use crate::address::MAX_ADDRESSES;
use crate::crypto::Tag;
use crate::features::{Features, Release};
use crate::identity::Incarnation;
use crate::wire::{Malformed, Wire, define_wire_enum, wire_struct};
use crate::{Address, Config, SessionId, Time};

const END_ID: u64 = 0;

/// Defines [`Parameters`] together with its encoding. Each field starts with its ID.
macro_rules! define_parameters {
    ($($id:literal => $field:ident: $type:ty $(= $default:expr)?,)*) => {
        pub(crate) struct Parameters {
            $(pub $field: $type,)*
        }

        impl Wire<'_> for Parameters {
            fn encode(&self, output: &mut Vec<u8>) {
                let mut value = Vec::with_capacity(64);
                $(
                    value.clear();
                    self.$field.encode(&mut value);
                    u64::encode(&$id, output);
                    value.as_slice().encode(output);
                )*
                END_ID.encode(output);
            }

            fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
                $(let mut $field = None;)*
                loop {
                    match u64::decode(input)? {
                        END_ID => return Ok(Self { $($field: $field$(.or(Some($default)))?.ok_or(Malformed)?),* }),
                        // A later release can also append fields to a value.
                        $($id => $field = Some(Wire::decode(&mut <&[u8]>::decode(input)?)?),)*
                        _ => _ = <&[u8]>::decode(input)?,
                    }
                }
            }
        }
    };
}

define_parameters! {
    1 => versions: Versions,
    2 => session: SessionId,
    3 => incarnation: Incarnation,
    4 => reset_token: Tag,
    5 => clock: Time,
    6 => lease_duration: Duration,
    7 => ticket_lifetime: Duration,
    8 => limits: HostLimits,
    9 => addresses: AddressList,
    10 => features: Features = Features::empty(),
    11 => release: Release = Release::UNSTATED,
}

/// The protocol versions that a node speaks. They are authenticated, so the network cannot force an older one.
#[derive(Clone, Copy)]
pub(crate) struct Versions {
    pub oldest: u8,
    pub latest: u8,
}

wire_struct!(Versions { oldest, latest });

impl Versions {
    pub const SUPPORTED: Self = Self { oldest: crate::PROTOCOL_VERSION, latest: crate::PROTOCOL_VERSION };

    /// Returns the latest version in both ranges.
    pub fn negotiate(self, remote: Self) -> Option<u8> {
        Some(self.latest.min(remote.latest)).filter(|&version| version >= self.oldest.max(remote.oldest))
    }
}

/// The settings of a host that its callers and givers must respect.
#[derive(Clone, Copy)]
pub(crate) struct HostLimits {
    pub certificate_ttl: Duration,
    pub max_buffered_bytes_per_peer: usize,
}

wire_struct!(HostLimits { certificate_ttl, max_buffered_bytes_per_peer });

impl HostLimits {
    pub fn new(config: &Config) -> Self {
        let &Config { certificate_ttl, max_buffered_bytes_per_peer, .. } = config;
        Self { certificate_ttl, max_buffered_bytes_per_peer }
    }
}

/// At most `MAX_ADDRESSES` addresses, the best one first.
pub(crate) struct AddressList(pub Vec<Address>);

wire_struct!(AddressList { 0 <= MAX_ADDRESSES });

define_wire_enum! {
    /// The payload of a response.
    pub(crate) enum Answer {
        /// The host has accepted the first message and this many of its continuations.
        0 => Accepted { continuation_count: u8, host: Parameters },
        1 => Refused(refusal: Refusal),
    }
}

define_wire_enum! {
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(crate) enum Refusal {
        /// The incarnation tells whether the host has restarted, and the clock whether a certificate has expired.
        0 => InvalidCredential { incarnation: Incarnation, clock: Time },
        1 => PeerFilter,
        /// Holds the responder's latest version.
        2 => NoCommonVersion(version: u8),
    }
}
