//! Records each gift and each call through it, so that `tercet-check` can verify Tercet's guarantees afterwards.
//!
//! Only the demonstration turns it on. An application that needs no such audit passes plain references wherever this
//! one passes a [`Gift`].

use std::{collections::HashMap, path::Path, sync::OnceLock};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet::{CallError, CallInfo, Interceptor, NodeId, ReferenceState, Remote, Revoker};
use tercet_check::{CallId, Event, GiftId, HEARTBEAT_INTERVAL, NodeName, ObjectId, Outcome, Recorder, ReferenceId};

use crate::shard::attach_map_number;

/// The metadata that names a call in the history.
const REFERENCE_KEY: &str = "history-reference";
const POSITION_KEY: &str = "history-position";

static HISTORY: OnceLock<History> = OnceLock::new();

/// A reference in transit, with its name in the history.
#[derive(Serialize, Deserialize)]
pub struct Gift<R> {
    id: Option<GiftId>,
    reference: R,
    /// The number of the giver's shard map, which the recipient's calls carry.
    #[serde(default)]
    map_number: u64,
}

impl<R: Remote> Gift<R> {
    pub(crate) fn new(reference: R, host: NodeId, recipient: NodeId, map_number: u64) -> Self {
        let id = HISTORY.get().map(|history| {
            let (gift, reference) = (GiftId(rand::random()), ReferenceId(rand::random()));
            history.recorder.record(Event::Acquire { reference, object: name_object(host) });
            history.recorder.record(Event::Give { gift, reference, recipient: name_node(recipient, 0) });
            gift
        });
        Self { id, reference, map_number }
    }

    /// Returns the reference. It is usable at once, before the handoff is confirmed.
    pub fn accept(mut self) -> R {
        self.reference = attach_map_number(&self.reference, self.map_number);
        let Some((history, gift)) = HISTORY.get().zip(self.id) else { return self.reference };
        history.recorder.record(Event::Receive { gift, reference: ReferenceId(gift.0) });
        let reference = self.reference.clone();
        tokio::spawn(async move {
            reference.wait_for_state(|state| *state != ReferenceState::Pending).await;
            history.recorder.record(Event::Settle { gift, confirmed: !reference.has_failed_handoff() });
        });
        self.reference.with_metadata(REFERENCE_KEY, gift.0.to_string())
    }
}

/// Revokes one [`Gift`].
pub struct GiftRevoker {
    id: Option<GiftId>,
    revoker: Revoker,
}

impl GiftRevoker {
    pub fn new<R>(gift: &Gift<R>, revoker: Revoker) -> Self {
        Self { id: gift.id, revoker }
    }

    /// Sends the revocation, and records the host's confirmation when it arrives.
    pub fn revoke(self) {
        tokio::spawn(async move {
            if let (Ok(()), Some(history), Some(gift)) = (self.revoker.revoke().await, HISTORY.get(), self.id) {
                history.recorder.record(Event::Revoke { gift });
            }
        });
    }
}

/// The history of this process. All objects of a shard count as one object.
///
/// It has no `Exit` event, because a call that the application drops has no recorded end.
pub struct History {
    recorder: Recorder,
    object: ObjectId,
    call_counts: Mutex<HashMap<ReferenceId, u32>>,
}

/// Starts the history of the node `node_id` in `directory`. The node must use the returned interceptor.
pub fn start_history(directory: &Path, node_id: NodeId) -> anyhow::Result<impl Interceptor + use<>> {
    let (recorder, object) =
        (Recorder::create(directory, name_node(node_id, std::process::id()))?, name_object(node_id));
    let history = HISTORY.get_or_init(|| History { recorder, object, call_counts: Mutex::default() });
    tokio::spawn(async {
        loop {
            history.recorder.record_heartbeat();
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    });
    Ok(history)
}

/// Records that this process hosts a shard.
pub fn record_shard() {
    if let Some(history) = HISTORY.get() {
        history.recorder.record(Event::Create { object: history.object });
    }
}

/// The application verifies all content by its digest, so the history omits the digests of requests and replies.
impl Interceptor for &'static History {
    fn before_call(&self, info: &mut CallInfo) -> Result<(), String> {
        let Some(reference) = parse_metadata(info, REFERENCE_KEY).map(ReferenceId) else { return Ok(()) };
        let position = *self.call_counts.lock().entry(reference).and_modify(|count| *count += 1).or_default();
        let call = CallId { reference, position };
        self.recorder.record(Event::Send { call, method: 0, digest: 0, deadline_ms: 0, streaming: true });
        info.metadata_mut().insert(POSITION_KEY, position.to_string());
        Ok(())
    }

    fn after_call(&self, info: &CallInfo, error: Option<&CallError>) {
        let Some(call) = parse_call_id(info) else { return };
        let outcome = match error {
            None => Outcome::Result(0),
            Some(CallError::NotExecuted(_)) => Outcome::NotExecuted,
            Some(CallError::OutcomeUnknown(_)) => Outcome::Unknown,
        };
        self.recorder.record(Event::End { call, outcome });
    }

    fn before_handler(&self, info: &mut CallInfo) -> Result<(), String> {
        if let Some(call) = parse_call_id(info) {
            self.recorder.record(Event::Run { call, object: self.object, digest: 0, reply_digest: None });
        }
        Ok(())
    }
}

fn parse_call_id(info: &CallInfo) -> Option<CallId> {
    let reference = ReferenceId(parse_metadata(info, REFERENCE_KEY)?);
    Some(CallId { reference, position: parse_metadata(info, POSITION_KEY)? })
}

fn parse_metadata<T: std::str::FromStr>(info: &CallInfo, key: &str) -> Option<T> {
    info.metadata().get(key)?.parse().ok()
}

fn name_node(id: NodeId, incarnation: u32) -> NodeName {
    NodeName { identity: u32::from_le_bytes(id.as_bytes().as_chunks().0[0]), incarnation }
}

fn name_object(host: NodeId) -> ObjectId {
    ObjectId(name_node(host, 0).identity.into())
}
