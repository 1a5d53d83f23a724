//! The further givers that have introduced a holder and its host to each other during one session.
//!
//! A session can outlast the trust in the giver of its handshake. So if a peer filter refuses a restoration, the next
//! handshake names another.

use std::sync::Arc;

use super::HostCredential;
use crate::{NodeId, SessionError, Time};

/// A holder keeps this many of the latest givers, and a host announces as many in each period.
pub(in crate::rpc) const MAX_INTRODUCTIONS: usize = 16;

/// Both lists end with their latest entry.
#[derive(Clone, Default)]
pub(in crate::rpc) struct Introductions {
    /// For this node's filter, which does not rely on the host's word.
    givers: Vec<NodeId>,
    /// For the host's filter. Each names one giver.
    credentials: Vec<Arc<HostCredential>>,
}

impl Introductions {
    pub fn add_giver(&mut self, giver: NodeId) {
        self.givers.retain(|&own| own != giver);
        push_latest(&mut self.givers, giver);
    }

    pub fn add_credential(&mut self, credential: Arc<HostCredential>) {
        self.credentials.retain(|own| own.identifier != credential.identifier);
        push_latest(&mut self.credentials, credential);
    }

    pub fn extend(&mut self, other: Self) {
        other.givers.into_iter().for_each(|giver| self.add_giver(giver));
        other.credentials.into_iter().for_each(|credential| self.add_credential(credential));
    }

    /// Returns what to dial with after a filter has refused `refused` with `error`, unless every giver was tried.
    pub fn take_alternative(
        &mut self,
        now: Time,
        refused: &HostCredential,
        error: &SessionError,
    ) -> Option<HostCredential> {
        match error {
            SessionError::PeerNotAllowed(_) => {
                Some(HostCredential { giver: Some(self.givers.pop()?), ..refused.clone() })
            }
            SessionError::PeerRefused(_) => {
                let is_valid = |own: &Arc<HostCredential>| own.generation == refused.generation && now < own.expiry;
                let next = self.credentials.remove(self.credentials.iter().rposition(is_valid)?);
                Some(HostCredential { giver: refused.giver, ..Arc::unwrap_or_clone(next) })
            }
            _ => None,
        }
    }
}

fn push_latest<T>(list: &mut Vec<T>, entry: T) {
    list.drain(..(list.len() + 1).saturating_sub(MAX_INTRODUCTIONS));
    list.push(entry);
}
