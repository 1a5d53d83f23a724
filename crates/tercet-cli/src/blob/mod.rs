//! Blobs: `tercet host`, `tercet fetch`, and the blobs in the arguments and the result of `tercet call`.

pub mod download;
pub mod fetch;
pub mod host;
pub mod upload;
