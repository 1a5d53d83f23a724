//! The topology: a random mesh in which sources offer their bandwidth, and recipients take the rarest pieces.
//!
//! The host's [`Tracker`] links each recipient to a few others. A recipient keeps one request for an offer at each of its
//! sources. A source answers when its upload window has room, and the recipient then chooses the pieces, so neither a link nor a
//! piece waits in a remote queue. Only a few members of each location have links out of it, and they divide the pieces among
//! themselves.
//!
//! The rest of the crate uses [`Tracker`], [`Uploader`], [`Member`] and [`download_pieces`], and knows nothing of the topology.

mod download;
mod exclusion;
mod member;
mod offers;
mod picker;
mod reads;
mod sources;
mod tracker;
mod uploader;
mod window;

pub(crate) use download::download_pieces;
pub(crate) use exclusion::{Exclusions, guard_link};
pub(crate) use member::Member;
pub(crate) use tracker::{Link, Links, Tracker};
pub(crate) use uploader::{Role, SourceObject, Uploader};
