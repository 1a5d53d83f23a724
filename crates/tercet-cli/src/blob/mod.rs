//! Blobs: `tercet host`, `tercet fetch`, and the blobs in the arguments and the result of `tercet call`.

pub mod download;
pub mod fetch;
pub mod host;
pub mod upload;

use std::time::Duration;

/// Fetches resume, so a command that serves a blob does not wait long for the ranges in flight.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(300);
