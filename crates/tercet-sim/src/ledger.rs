//! What the simulated applications did: their histories, their messages, and the failures that they observed.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tercet_check::{CallId, Event, GiftId, History, NodeName, ObjectId, Outcome, Record, ReferenceId};
use tercet_proto::Certificate;

use crate::scenario::Profile;

/// The documented limit of a chain of gifts.
const MAX_CHAIN_REVOKERS: usize = 16;

/// The meaning of a message. A payload holds only an index into [`Ledger::messages`] and random bytes.
#[derive(Clone)]
pub struct MessageDescription {
    pub call: CallId,
    /// The name that each passed reference has at its recipient. Its gift has the same number.
    pub references: Vec<ReferenceId>,
    /// The content of each stream.
    pub streams: Vec<bytes::Bytes>,
    /// The caller's pipelined reference. In a result that resolves it, its gift precedes `references`.
    pub pipelined_reference: Option<ReferenceId>,
}

/// An explicit certificate, stored where every node can read it.
#[derive(Clone)]
pub struct StoredCertificate {
    pub certificate: Certificate,
    pub reference: ReferenceId,
    pub recipient: usize,
    pub issue_time: Duration,
    pub was_received: bool,
}

/// An operation that a random program can make fail, or on which such an operation depends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    Handoff(ReferenceId),
    /// Holding a reference after its confirmation.
    Hold(ReferenceId),
    /// Revoking gifts that were made through a reference.
    Revocation(ReferenceId),
    Call(CallId),
    Streams(CallId),
    /// Starting a call before it is dropped. Gifts that are made while it is pending depend on that.
    Start(CallId),
}

/// A field of an event that its node does not know when it records the event.
#[derive(PartialEq, Eq, Hash)]
pub enum Detail {
    /// The object behind a URI.
    Object(ReferenceId),
    /// The recipient of a gift, which may travel in a call on an unresolved reference.
    Recipient(ReferenceId),
    /// Whether the host confirmed a reference that was released or broken before its holder saw a confirmation.
    Confirmation(ReferenceId),
    /// Whether a call's argument or result is large enough to postpone its timeout.
    LargePayload(CallId),
}

/// What a giver has restricted a gift to.
pub enum Restriction {
    /// The bit set of the methods that it allows.
    Methods(u64),
    /// Its lifetime ends at this time at the earliest.
    Expiry(Duration),
    Revocation(Duration),
    /// It can be revoked by the revoker whose first gift this is.
    Revoker(ReferenceId),
    NoOnwardGifts,
}

#[derive(Default)]
pub struct Ledger {
    pub messages: Vec<MessageDescription>,
    pub certificates: Vec<StoredCertificate>,
    /// The objects that were published, by their ID in the library.
    pub published_objects: FxHashMap<tercet_proto::ObjectId, ObjectId>,
    /// For each reference that is a gift, the reference that was given.
    pub gift_sources: FxHashMap<ReferenceId, ReferenceId>,
    /// The calls that a host refused because of a limit, an overload or a shutdown.
    pub refused_calls: FxHashSet<CallId>,
    /// The nodes of which a host has refused a call as `Overloaded`. Only they may throttle calls.
    pub overloading_callers: FxHashSet<usize>,
    /// The calls on unconfirmed references that have run. A host may still refuse their copies in a replayed first message.
    pub replayable_runs: FxHashSet<CallId>,
    /// The lengths of the large payloads that had not arrived when a host refused their calls. Nothing else names those.
    pub refused_lengths: FxHashSet<usize>,
    pub payload_lengths: FxHashMap<CallId, usize>,
    /// The references that were `Failed`. No call starts through them, whatever the clocks do.
    pub failed_references: FxHashSet<ReferenceId>,
    pub terminated_nodes: Vec<usize>,
    pub faulted_nodes: Vec<usize>,
    pub clock_stops: Vec<tercet_check::Outage>,
    pub outages: Vec<tercet_check::Outage>,
    /// The caller and the host of each call that was made on a confirmed reference.
    pub confirmed_calls: FxHashMap<CallId, [usize; 2]>,
    /// The start and the end of each fault.
    pub fault_times: Vec<Duration>,
    /// When a call on each reference last started, ran, returned, or moved a chunk of a stream.
    pub progress_times: FxHashMap<ReferenceId, Duration>,
    /// The references that have had a call with a large argument or result.
    pub large_payload_references: FxHashSet<ReferenceId>,
    /// The references that have had a call with a stream among its arguments.
    pub stream_references: FxHashSet<ReferenceId>,
    /// When the handoff of each reference succeeded.
    pub confirmation_times: FxHashMap<ReferenceId, Duration>,
    /// By node: when an incoming payload that had waited for memory last got it.
    pub payload_admission_times: FxHashMap<usize, Duration>,
    pub restrictions: Vec<(ReferenceId, Restriction)>,
    /// The index of each call's method.
    pub methods: FxHashMap<CallId, usize>,
    /// The calls that break their reference if they are refused.
    pub detached_calls: Vec<CallId>,
    /// The calls that must have started before the key does.
    pub prerequisites: FxHashMap<CallId, Vec<CallId>>,
    pub started_calls: FxHashSet<CallId>,
    histories: Vec<History>,
    last_id: u64,
    /// The history index and record index of each event that [`Ledger::complete_event`] may amend.
    incomplete_events: FxHashMap<Detail, (usize, usize)>,
    /// The operations whose failure explains a failure of the key.
    dependencies: FxHashMap<Operation, Vec<Operation>>,
    /// The operations that the program cancelled or aborted.
    permitted_failures: Vec<Operation>,
    failures: Vec<(Operation, String, Duration)>,
    /// The length of `failures` when success became mandatory.
    final_failure_count: Option<usize>,
}

impl Ledger {
    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn finish_histories(&mut self) -> &[History] {
        self.insert_unseen_refusals();
        &self.histories
    }

    pub fn start_history(&mut self, node: usize) {
        let incarnation = self.find_history(node).map_or(0, |index| self.histories[index].node.incarnation + 1);
        self.histories.push(History::new(NodeName { identity: node as u32, incarnation }));
    }

    pub fn find_node_name(&self, node: usize) -> NodeName {
        let first_name = NodeName { identity: node as u32, incarnation: 0 };
        self.find_history(node).map_or(first_name, |index| self.histories[index].node)
    }

    pub fn append_event(&mut self, node: usize, time: Duration, event: Event) {
        let index = self.find_history(node).expect("the node has started");
        self.histories[index].push(time.as_micros() as u64, event);
    }

    /// Marks the last event of `node` as lacking `detail`.
    pub fn mark_incomplete(&mut self, node: usize, detail: Detail) {
        let index = self.find_history(node).expect("the node has started");
        self.incomplete_events.insert(detail, (index, self.histories[index].records.len() - 1));
    }

    /// Returns the event that lacks `detail`, at most once.
    pub fn complete_event(&mut self, detail: Detail) -> Option<&mut Event> {
        let (history_index, record_index) = self.incomplete_events.remove(&detail)?;
        Some(&mut self.histories[history_index].records[record_index].event)
    }

    pub fn add_dependency(&mut self, operation: Operation, dependency: Operation) {
        self.dependencies.entry(operation).or_default().push(dependency);
    }

    pub fn permit_failure(&mut self, operation: Operation) {
        self.permitted_failures.push(operation);
    }

    pub fn record_failure(&mut self, operation: Operation, cause: String, time: Duration) {
        self.failures.push((operation, cause, time));
    }

    pub fn has_failed_revocation(&self) -> bool {
        self.failures.iter().any(|(operation, ..)| matches!(operation, Operation::Revocation(_)))
    }

    /// Makes every later failure an error, in any profile.
    pub fn require_success(&mut self) {
        self.final_failure_count = Some(self.failures.len());
    }

    pub fn is_success_required(&self) -> bool {
        self.final_failure_count.is_some()
    }

    /// Checks that each failure has a cause in the program or in the faults of `profile`.
    pub fn check_failures(&self, profile: Profile) -> Result<(), String> {
        if let Some((operation, cause, _)) = self.final_failure_count.and_then(|count| self.failures.get(count)) {
            return Err(format!("no recovery after the faults ended: {cause} in {operation:?}"));
        }
        let is_spared = |nodes: &[usize; 2]| !nodes.iter().any(|node| self.faulted_nodes.contains(node));
        let must_succeed = |operation| match operation {
            _ if !profile.has_single_fault() => !profile.has_all_faults(),
            Operation::Hold(_) => true,
            Operation::Call(call) | Operation::Streams(call) => self.confirmed_calls.get(&call).is_some_and(is_spared),
            Operation::Handoff(_) | Operation::Revocation(_) | Operation::Start(_) => false,
        };
        let is_explained = |operation, time| {
            let is_permitted =
                |&cause: &Operation| self.permitted_failures.contains(&cause) || self.is_forbidden(cause, time);
            !must_succeed(operation) || self.list_causes(operation).iter().any(is_permitted)
        };
        match self.failures.iter().find(|(operation, _, time)| !is_explained(*operation, *time)) {
            Some((operation, cause, _)) => {
                Err(format!("unexpected failure in profile {profile:?}: {cause} in {operation:?}"))
            }
            None => Ok(()),
        }
    }

    /// Whether a grant or a revocation makes `operation` fail by `time`.
    fn is_forbidden(&self, operation: Operation, time: Duration) -> bool {
        let is_handoff = matches!(operation, Operation::Handoff(_));
        let causes = match operation {
            Operation::Start(call) => self.list_causes(Operation::Call(call)),
            _ => self.list_causes(operation),
        };
        let excludes_call = |methods: u64, call: &CallId| methods & (1 << self.methods[call]) == 0;
        let mut restrictions = self.restrictions.iter().filter(|(gift, _)| causes.contains(&Operation::Handoff(*gift)));
        let chain = if is_handoff { self.list_chain(operation) } else { Vec::new() };
        let mut revokers = FxHashSet::default();
        restrictions.any(|(gift, restriction)| match (restriction, operation) {
            (&Restriction::Revoker(id), _) => {
                chain.contains(&Operation::Handoff(*gift)) && revokers.insert(id) && revokers.len() > MAX_CHAIN_REVOKERS
            }
            (&Restriction::Expiry(expiry), _) => expiry <= time,
            (&Restriction::Revocation(revoked_at), _) => revoked_at <= time,
            (&Restriction::Methods(methods), Operation::Call(call) | Operation::Start(call)) => {
                excludes_call(methods, &call)
            }
            (&Restriction::Methods(methods), Operation::Handoff(reference)) => {
                self.detached_calls.iter().any(|call| call.reference == reference && excludes_call(methods, call))
            }
            (Restriction::Methods(_), _) => false,
            (Restriction::NoOnwardGifts, _) => is_handoff && operation != Operation::Handoff(*gift),
        })
    }

    /// Returns `operation` and every operation whose failure explains its own.
    pub fn list_causes(&self, operation: Operation) -> Vec<Operation> {
        self.follow_dependencies(operation, |_| true)
    }

    /// Returns `handoff` and the handoffs whose rights it inherits. Those behind a call belong to other chains.
    fn list_chain(&self, handoff: Operation) -> Vec<Operation> {
        self.follow_dependencies(handoff, |dependency| matches!(dependency, Operation::Handoff(_)))
    }

    fn follow_dependencies(&self, operation: Operation, is_followed: fn(Operation) -> bool) -> Vec<Operation> {
        let mut causes = vec![operation];
        let mut index = 0;
        while let Some(&cause) = causes.get(index) {
            let implicit_dependency = match cause {
                Operation::Handoff(reference) => self.gift_sources.get(&reference).copied().map(Operation::Handoff),
                Operation::Hold(reference) | Operation::Revocation(reference) => Some(Operation::Handoff(reference)),
                Operation::Call(call) => Some(Operation::Handoff(call.reference)),
                Operation::Streams(call) => Some(Operation::Call(call)),
                Operation::Start(_) => None,
            };
            for &dependency in self.dependencies.get(&cause).into_iter().flatten().chain(&implicit_dependency) {
                if is_followed(dependency) && !causes.contains(&dependency) {
                    causes.push(dependency);
                }
            }
            index += 1;
        }
        causes
    }

    /// A later call may follow a refused one, but a caller that has stopped waiting never records the refusal.
    fn insert_unseen_refusals(&mut self) {
        let (mut refused_calls, mut ended_calls) = (self.refused_calls.clone(), FxHashSet::default());
        let list_events = || self.histories.iter().flat_map(|history| &history.records).map(|record| record.event);
        for event in list_events() {
            match event {
                Event::Send { call, .. } if self.refused_lengths.contains(&self.payload_lengths[&call]) => {
                    _ = refused_calls.insert(call)
                }
                Event::End { call, .. } => _ = ended_calls.insert(call),
                _ => {}
            }
        }
        for event in list_events() {
            if let Event::Run { call, .. } = event
                && !self.refused_calls.contains(&call)
            {
                refused_calls.remove(&call);
            }
        }
        let create_refusal = |call| Event::End { call, outcome: Outcome::NotExecuted };
        for history in &mut self.histories {
            let mut unended_calls = Vec::new();
            for Record { event, .. } in &mut history.records {
                match *event {
                    Event::Send { call, .. } if refused_calls.contains(&call) && !ended_calls.contains(&call) => {
                        unended_calls.push(call);
                    }
                    Event::End { call, outcome: Outcome::Unknown } if refused_calls.contains(&call) => {
                        *event = create_refusal(call);
                    }
                    _ => {}
                }
            }
            let end_us = history.records.last().map_or(0, |record| record.time_us);
            unended_calls.into_iter().for_each(|call| history.push(end_us, create_refusal(call)));
        }
    }

    fn find_history(&self, node: usize) -> Option<usize> {
        self.histories.iter().rposition(|history| history.node.identity == node as u32)
    }
}

/// Returns the name of the gift that creates `reference`.
pub fn to_gift_id(reference: ReferenceId) -> GiftId {
    GiftId(reference.0)
}
