//! An endpoint whose sessions leave their channels to a test.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use crate::crypto::Secret;
use crate::handshake::{Authorization, Credential};
use crate::io::SessionKey;
use crate::link::{Link, LinkEvent, LinkHandle};
use crate::rpc::endpoint::Endpoint;
use crate::rpc::partition::Partition;
use crate::rpc::session::{Peer, Session};
use crate::{Address, Config, Entropy, NodeId, NodeKey, Time};

const CREDENTIAL_KEY: Secret = [7; 32];

/// The events of a [`RawEndpoint`]'s links. In any other endpoint, it has no effect.
#[derive(Default)]
pub struct LinkRecorder(Option<VecDeque<(SessionKey, LinkEvent)>>);

impl LinkRecorder {
    /// Returns the event if the session must handle it.
    pub fn intercept_event(&mut self, key: SessionKey, event: LinkEvent) -> Option<LinkEvent> {
        let Some(events) = self.0.as_mut().filter(|_| !matches!(event, LinkEvent::Segment(_))) else {
            return Some(event);
        };
        let copy = if let LinkEvent::Closed(error) = &event { Some(LinkEvent::Closed(error.clone())) } else { None };
        events.push_back((key, event));
        copy
    }

    pub fn override_authorization(&self, authorization: Option<Authorization>) -> Option<Authorization> {
        let fixed = Authorization {
            key: CREDENTIAL_KEY,
            class: 0,
            expected_delay: Duration::from_secs(3),
            giver: None,
            is_expired: false,
            restart_delay: None,
        };
        if self.0.is_some() { Some(fixed) } else { authorization }
    }
}

/// Its sessions do no bookkeeping, because nothing calls [`Endpoint::poll_event`].
pub struct RawEndpoint {
    endpoint: Endpoint,
    /// The session of the latest [`Self::link`], whose events may still be queued.
    active_key: Option<SessionKey>,
}

impl RawEndpoint {
    pub fn new(key: NodeKey, addresses: Vec<Address>, config: Config, entropy: Entropy, now: Time) -> Self {
        let mut endpoint = Endpoint::new_partitioned(key, addresses, config, entropy, now, 1).unwrap().remove(0);
        endpoint.0.tables.link_recorder = LinkRecorder(Some(VecDeque::new()));
        Self { endpoint, active_key: None }
    }

    pub fn create_partition(&mut self, index: u8) -> Self {
        let (node, transport) = (self.0.tables.node.clone(), self.0.transport.create_partition(index));
        Self { endpoint: Endpoint(Partition::new(transport, node, index, index + 1)), active_key: None }
    }

    pub fn start_session(&mut self, host: NodeId, addresses: &[Address]) -> SessionKey {
        let credential = Credential {
            identifier: Vec::new(),
            key: CREDENTIAL_KEY,
            expected_delay: Duration::ZERO,
            host_incarnation: None,
            giver: None,
        };
        let id = self.0.transport.borrow_handshakes().0.generate_session_id();
        let session = Session::new(id, Peer::new(host, &self.0.tables.node.quota));
        let key = self.endpoint.0.sessions.insert(&mut self.endpoint.0.tables, session);
        self.link(key).connect(host, addresses, credential);
        self.link(key).advance_handshake();
        key
    }

    pub fn link(&mut self, key: SessionKey) -> LinkHandle<'_> {
        self.flush_events();
        self.active_key = Some(key);
        let Partition { transport, sessions, tables, .. } = &mut self.endpoint.0;
        sessions.get_mut(key).activate(key, transport, tables).context.link
    }

    pub fn get_link(&self, key: SessionKey) -> Option<&Link> {
        self.0.sessions.get(key)?.link.get()
    }

    pub fn get_peer_id(&self, key: SessionKey) -> NodeId {
        self.0.sessions.get(key).unwrap().peer.node_id
    }

    pub fn poll_link_event(&mut self) -> Option<(SessionKey, LinkEvent)> {
        self.0.tables.link_recorder.0.as_mut()?.pop_front()
    }

    pub fn now(&self) -> Time {
        self.0.transport.now
    }

    pub fn is_empty(&self) -> bool {
        self.0.transport.is_empty()
    }

    pub fn has_work(&self) -> bool {
        self.0.transport.has_outputs()
            || self.0.tables.link_recorder.0.as_ref().is_some_and(|events| !events.is_empty())
    }

    pub fn next_deadline(&mut self) -> Option<Time> {
        self.0.next_deadline()
    }

    pub fn next_session_deadline(&mut self) -> Option<Time> {
        self.0.tables.timers.next_deadline()
    }

    pub fn handle_timeout(&mut self, step_size: usize) {
        self.0.run_timers(step_size);
    }

    fn flush_events(&mut self) {
        self.active_key.take().map(|key| self.endpoint.0.update_link(key, |_| ()));
    }
}

impl Deref for RawEndpoint {
    type Target = Endpoint;

    fn deref(&self) -> &Endpoint {
        &self.endpoint
    }
}

impl DerefMut for RawEndpoint {
    fn deref_mut(&mut self) -> &mut Endpoint {
        self.flush_events();
        &mut self.endpoint
    }
}
