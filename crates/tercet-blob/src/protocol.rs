//! The interfaces through which nodes exchange blobs. Programs need only [`BlobRef`].
//!
//! A blob is divided into at most 4,096 pieces of equal size: the smallest power of two that allows it, and at least
//! 128 KiB. A set of pieces is a bitmap in which piece `i` is bit `i % 8` of byte `i / 8`.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet::{ByteStream, Context, Grant, Metadata, NodeId, Remote};

use crate::{Description, Location};

/// A blob of at most this length is sent in the result of [`Blob::open_blob`].
pub const MAX_INLINE_BYTES: u64 = 256 << 10;
/// The most peers of one recipient, and the longest list in any message.
pub const MAX_PEERS: usize = 40;

/// The methods that a fetch calls on the blob's host.
const FETCH_METHODS: [&str; 7] =
    ["get_description", "open_blob", "join", "introduce", "request_offer", "read", "end_offer"];

/// Immutable content, which [`Blobs::fetch`](crate::Blobs::fetch) copies.
///
/// It is read-only, so a gift needs no list of methods.
#[tercet::interface(concurrent)]
pub trait Blob {
    /// Returns the hash and the length.
    async fn get_description(&self, context: Context) -> Description;
    /// Starts a fetch.
    async fn open_blob(&self, context: Context) -> OpenedBlob;
    /// Introduces the caller to other recipients, and `source`, which the caller must host, to later ones.
    async fn join(&self, context: Context, location: Location, source: Option<SourceRef>) -> Result<Joined, String>;
}

/// A recipient's entry at the blob's host, which ends with this reference.
#[tercet::interface(concurrent)]
pub trait Membership {
    /// Returns new references to the members in `renewed_ids`, and to about `additional_count` other members.
    async fn introduce(&self, renewed_ids: Vec<u64>, additional_count: usize) -> Result<Peers, String>;
}

/// The verified pieces of one copy of a blob.
#[tercet::interface(concurrent)]
pub trait Source {
    /// Gives this source's node a reference to the caller's own copy.
    async fn greet(&self, context: Context, introduction: Introduction);
    /// Tells this source's node that the caller, which is the member `member_id`, has started to import `pieces`.
    async fn announce_import(&self, context: Context, member_id: u64, pieces: Bytes);
    /// Waits until the source has one of the missing pieces and the bandwidth to send it, or for a short timeout.
    async fn request_offer(&self, context: Context, request: OfferRequest) -> Result<Offer, String>;
    /// Returns `pieces` in ascending order. They are split at every gap and every multiple of 1 MiB, and each segment has the
    /// encoding of `bao-tree`, with blocks of 64 KiB. The segments that end at or before `start_offset` are left out.
    async fn read(
        &self,
        context: Context,
        pieces: Bytes,
        start_offset: u64,
        offer_id: Option<u64>,
    ) -> Result<ByteStream, String>;
    /// Frees the bandwidth of an offer.
    async fn end_offer(&self, context: Context, offer: EndedOffer);
    /// Refuses the node `reader` for `duration`, and fails its streams. Only the blob's host may call it.
    async fn exclude_reader(&self, context: Context, reader: NodeId, duration: Duration);
}

/// The result of [`Blob::open_blob`].
#[derive(Debug, Serialize, Deserialize)]
pub struct OpenedBlob {
    /// The hash and the length.
    pub description: Description,
    /// The whole content, if it has at most [`MAX_INLINE_BYTES`].
    pub content: Option<ByteStream>,
    /// Otherwise, the host's copy.
    pub source: Option<SourceRef>,
}

/// The result of [`Blob::join`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Joined {
    /// The caller's ID among the blob's recipients.
    pub member_id: u64,
    /// The caller's entry.
    pub membership: MembershipRef,
    /// The caller's first peers.
    pub peers: Peers,
}

/// The recipients that the host has chosen for the caller.
#[derive(Debug, Serialize, Deserialize)]
pub struct Peers {
    /// At most [`MAX_PEERS`].
    pub introductions: Vec<Introduction>,
    /// Whether the caller imports for every group that contains it, and so fetches from the host too.
    pub is_top_level: bool,
}

/// A reference to another recipient's copy.
#[derive(Debug, Serialize, Deserialize)]
pub struct Introduction {
    /// That recipient's ID.
    pub member_id: u64,
    /// The node that hosts `source`.
    pub node_id: NodeId,
    /// The number of leading components that the two recipients' locations have in common.
    pub shared_depth: u8,
    /// The lifetime of `source`.
    pub lifetime: Duration,
    /// A gift that cannot be passed on.
    pub source: SourceRef,
    /// Whether the caller must keep its own source from that recipient, because a revocation could not reach it.
    #[serde(default)]
    pub is_one_way: bool,
}

/// The argument of [`Source::request_offer`].
#[derive(Debug, Serialize, Deserialize)]
pub struct OfferRequest {
    /// The pieces that the caller would take from this source.
    pub missing: Bytes,
    /// Whether the caller fetches them for nearer recipients too.
    pub is_import: bool,
    /// Saves a call of [`Source::end_offer`].
    pub ended_offer: Option<EndedOffer>,
}

/// Bandwidth that a source has reserved for one read.
#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    /// `None` if the request has timed out.
    pub id: Option<u64>,
    /// The most pieces that the caller should read.
    pub piece_count: usize,
    /// The pieces that the source has.
    pub available: Bytes,
    /// From the blob's host, the pieces that it has sent least often.
    pub proposed: Option<Bytes>,
    /// The lowest `shared_depth` among the source's own sources.
    pub import_depth: u8,
    /// The pieces that it will not offer soon: those of an earlier fetch, or all that it lacks while its disk slows it.
    #[serde(default)]
    pub delayed: Option<Bytes>,
}

/// An offer that the caller has used or declined.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EndedOffer {
    /// The offer's ID.
    pub id: u64,
    /// Whether all the pieces that were read have arrived.
    pub is_delivered: bool,
}

/// Returns a clone of `reference` whose gifts allow only `methods`, and fetching the blobs that those return.
///
/// A returned [`BlobRef`] inherits the grant of the called reference, and [`Remote::restrict`] refuses the names of another
/// interface. A grant names methods of all interfaces alike, so the gifts also allow a method of `R` that is named
/// `get_description`, `open_blob`, `join`, `introduce`, `request_offer`, `read` or `end_offer`.
pub fn restrict_with_blobs<'a, R: Remote>(reference: &R, methods: impl IntoIterator<Item = &'a str>) -> R {
    reference.as_reference().restrict(Grant::new().methods(methods.into_iter().chain(FETCH_METHODS))).cast()
}

pub(crate) fn add_metadata<R: Remote>(reference: R, metadata: &Metadata) -> R {
    metadata.iter().fold(reference, |reference, (key, value)| reference.with_metadata(key, value))
}
