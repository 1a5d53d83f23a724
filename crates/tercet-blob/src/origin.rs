//! How a fetch reaches its blob, at first and after it has lost the host.

use std::time::Duration;

use tercet::{ByteStream, Metadata, Node, Reconnecting, ReferenceError, ReferenceState, Remote, SessionError, Uri};

use crate::protocol::{MAX_INLINE_BYTES, OpenedBlob, SourceRef, add_metadata};
use crate::{BlobError, BlobRef, Description};

pub(crate) const RECONNECT_DELAY: Duration = Duration::from_millis(200);
const DEFAULT_URI_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(crate) enum Origin {
    Reference(BlobRef),
    Uri(Uri),
}

/// The host's answer to `open_blob`.
pub(crate) struct Opening {
    pub blob: BlobRef,
    pub opened: OpenedBlob,
}

/// How the host sends the content.
pub(crate) enum Body {
    Inline(ByteStream),
    Pieces(BlobRef, SourceRef),
}

impl Opening {
    /// Fails unless the host has announced `expected`, in the form that belongs to its length.
    pub fn into_body(self, expected: Description) -> Result<Body, BlobError> {
        let OpenedBlob { description, content, source } = self.opened;
        if description != expected {
            return Err(BlobError::UnexpectedHash { expected: expected.hash, actual: description.hash });
        }
        let length = description.length;
        match (content, source, length <= MAX_INLINE_BYTES) {
            (Some(stream), _, true) => Ok(Body::Inline(stream)),
            (_, Some(source), false) => Ok(Body::Pieces(self.blob, source)),
            _ => Err(BlobError::InvalidData(format!("`open_blob` returned the wrong form for a length of {length}"))),
        }
    }
}

impl Origin {
    pub async fn connect(&self, node: &Node, metadata: &Metadata) -> Result<BlobRef, BlobError> {
        let blob = match self {
            Self::Reference(blob) => blob.clone(),
            Self::Uri(uri) => node.connect(uri).await?,
        };
        Ok(add_metadata(blob, metadata))
    }

    /// Returns whether it is the reference of a persistent blob, and has not broken.
    fn is_restorable(&self) -> bool {
        let Self::Reference(blob) = self else { return false };
        blob.object_id().is_some_and(|id| id.is_persistent())
            && !matches!(blob.state(), ReferenceState::Failed(_) | ReferenceState::Broken(_))
    }

    pub fn can_reopen(&self) -> bool {
        matches!(self, Self::Uri(_)) || self.is_restorable()
    }

    /// A persistent reference ends by itself if its host stays away, so it gets the timeout of any stalled fetch.
    pub fn get_default_timeout(&self, node: &Node) -> Duration {
        match self {
            Self::Reference(_) => node.config().stream_queue_timeout,
            Self::Uri(_) => DEFAULT_URI_TIMEOUT,
        }
    }

    /// Waits until the host is reachable again, and opens its blob.
    pub async fn reopen(&self, node: &Node, metadata: &Metadata) -> Result<Opening, BlobError> {
        loop {
            tokio::time::sleep(RECONNECT_DELAY).await;
            let blob = match self {
                Self::Reference(blob) => blob.clone(),
                Self::Uri(uri) => {
                    let blob = Reconnecting::<BlobRef>::new(node, uri.clone()).next_reference().await;
                    blob.ok_or(ReferenceError::Session(SessionError::LocalShutdown))?
                }
            };
            let blob = add_metadata(blob, metadata);
            match blob.open_blob().cancel_on_drop().await.map_err(BlobError::from) {
                Ok(opened) => return Ok(Opening { blob, opened }),
                Err(error) if error.is_transient() && self.can_reopen() => {}
                Err(error) => {
                    let (ReferenceState::Failed(cause) | ReferenceState::Broken(cause)) = blob.state() else {
                        return Err(error);
                    };
                    return Err(cause.into());
                }
            }
        }
    }
}
