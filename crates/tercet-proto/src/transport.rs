//! What the RPC layer uses of the layers below it.

pub(crate) use crate::handshake::{Authorization, Credential, SessionInfo};
pub(crate) use crate::io::SessionKey;
pub(crate) use crate::link::{LinkHandle, SessionLink, Transport};
pub(crate) use crate::packet::ChannelId;
