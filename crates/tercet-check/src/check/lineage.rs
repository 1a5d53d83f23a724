//! Derives what each reference inherits from its chain of gifts, in time linear in the number of references.

use super::index::{Index, JoinedReference};
use super::missing::MissingCalls;
use super::restarts::{Gap, Host};
use crate::report::add_violation;
use crate::summary::{ExecutedCall, GivenGift, Grant, Origin, UnansweredCall};
use crate::{CallId, GiftId, ObjectId, Options, Report};

/// The constraints on a reference. Lost events leave constraints out and never add one.
#[derive(Clone, Debug, Default)]
pub(super) struct Lineage {
    /// The object that the reference names.
    pub object: Option<ObjectId>,
    /// Of the calls made before a gift in the chain, the one that ran last.
    pub last_predecessor: Option<ExecutedCall>,
    /// A call made before a gift in the chain that never ran, and whose error the giver had not received.
    pub missing_predecessor: Option<CallId>,
    /// Of the calls made before a gift in the chain that never ran, the last to expire.
    pub last_expiring_predecessor: Option<(u64, CallId)>,
    /// The calls on this reference that never ran.
    pub missing_calls: MissingCalls,
    /// The intersection of the grants in the chain.
    pub grant: Grant,
    /// A time on the host's clock at which the lifetime of a grant has certainly ended.
    pub expiry_us: Option<u64>,
    /// The earliest revocation in the chain, with the time on its giver's clock.
    pub revocation: Option<(u64, GiftId)>,
    /// The lowest epoch of a call that a giver in the chain made after its revocation.
    pub revocation_epoch: Option<u32>,
    /// The history of a giver in the chain is truncated, and so may lack a revocation.
    pub has_truncated_giver: bool,
    pub defect: Option<Defect>,
}

/// Why a reference must never work.
#[derive(Clone, Copy, Debug)]
pub(super) enum Defect {
    /// This gift in the chain went to a third node under a grant without onward gifts.
    ForbiddenGift(GiftId),
    /// The chain starts at the pipelined result of this call, whose handler returned no reference.
    NoResult(CallId),
}

/// Returns the lineage of each of `index.references`.
pub(super) fn trace_lineages(index: &Index<'_>, options: &Options, report: &mut Report) -> Vec<Lineage> {
    let mut lineages: Vec<Option<Lineage>> = vec![None; index.references.len()];
    let mut is_visited = vec![false; index.references.len()];
    // Chains can be a million gifts long, so the depth-first search has an explicit stack.
    let mut stack: Vec<usize> = (0..index.references.len()).collect();
    while let Some(&current) = stack.last() {
        is_visited[current] = true;
        let reference = &index.references[current];
        let parents = find_parents(index, reference.held.origin);
        let untraced_parent = parents.into_iter().flatten().find(|&parent| lineages[parent].is_none());
        if let Some(parent) = untraced_parent.filter(|&parent| !is_visited[parent]) {
            stack.push(parent);
            continue;
        }
        if untraced_parent.is_some() {
            add_violation!(report, MalformedHistory, "{} derives from itself", reference.held.id);
        }
        let [given, callee] = parents.map(|parent| Some((&index.references[parent?], lineages[parent?].clone()?)));
        lineages[current].get_or_insert_with(|| derive_lineage(index, reference, given, callee.unzip().1, options));
        stack.pop();
    }
    lineages.into_iter().flatten().collect()
}

/// Returns the indexes of the reference that was given, and of the one whose call returned it.
fn find_parents(index: &Index<'_>, origin: Origin) -> [Option<usize>; 2] {
    let find_given = |gift| index.gifts.get(&gift).map(|given| given.reference);
    let parents = match origin {
        Origin::Acquired(_) => [None, None],
        Origin::Gift(gift) => [find_given(gift), None],
        Origin::Pipelined(gift, call) => [find_given(gift), Some(call.reference)],
    };
    parents.map(|parent| index.reference_indexes.get(&parent?).copied())
}

fn derive_lineage(
    index: &Index<'_>,
    reference: &JoinedReference<'_>,
    given: Option<(&JoinedReference<'_>, Lineage)>,
    callee: Option<Lineage>,
    options: &Options,
) -> Lineage {
    let (origin, is_given) = (reference.held.origin, given.is_some());
    let mut lineage = match (origin, given) {
        (Origin::Acquired(object), _) => Lineage { object: Some(object), ..Lineage::default() },
        (Origin::Gift(gift) | Origin::Pipelined(gift, _), Some((parent, parent_lineage))) => {
            parent_lineage.apply_gift(index.gifts[&gift], parent, index)
        }
        (_, None) => Lineage::default(),
    };
    if let (Origin::Pipelined(_, call), Some(callee)) = (origin, callee) {
        let callee_host = index.get_host(callee.object);
        if !is_given {
            let is_conclusive = callee_host.is_some_and(|host| !host.is_truncated());
            lineage.defect = callee.defect.or(is_conclusive.then_some(Defect::NoResult(call)));
        } else if callee_host.zip(index.get_host(lineage.object)).is_some_and(|(left, right)| left.is_same_node(right))
        {
            lineage.inherit_limits(&callee);
        }
    }
    lineage.apply_own_calls(reference, index.get_host(lineage.object));
    lineage.limit_expiry(reference, options);
    lineage
}

impl Lineage {
    /// Extends the lineage of `parent` by one gift.
    fn apply_gift(mut self, gift: &GivenGift, parent: &JoinedReference<'_>, index: &Index<'_>) -> Self {
        let predecessor = parent.execution.and_then(|execution| execution.find_call_up_to(gift.fence.checked_sub(1)?));
        self.last_predecessor = self.last_predecessor.max(predecessor);
        if let Some(missing) = self.missing_calls.find_before(gift.fence) {
            if missing.last_ended.gift_count > gift.index {
                self.missing_predecessor.get_or_insert(parent.get_call(missing.last_ended.position));
            }
            let last_expiring = (missing.last_expiring.expiry_us, parent.get_call(missing.last_expiring.position));
            self.last_expiring_predecessor = self.last_expiring_predecessor.max(Some(last_expiring));
        }
        let (giver, recipient) = (parent.holder.node.identity, gift.recipient_identity);
        let is_for_host =
            index.get_host(self.object).is_none_or(|host| host.get_first_summary().node.identity == recipient);
        if !self.grant.onward_gifts && giver != recipient && !is_for_host {
            self.defect.get_or_insert(Defect::ForbiddenGift(gift.id));
        }
        self.narrow_grant(gift.grant.unwrap_or_default());
        self.has_truncated_giver |= parent.holder.truncated;
        if let Some(revocation) = gift.revocation {
            let marker = parent.execution.and_then(|execution| execution.find_call_from(revocation.next_position));
            self.revocation_epoch = find_minimum(self.revocation_epoch, marker.map(|call| call.epoch));
            self.revocation = find_minimum(self.revocation, Some((revocation.time_us, gift.id)));
        }
        self
    }

    /// Applies the limits of the reference through which the same host returned this one.
    fn inherit_limits(&mut self, callee: &Self) {
        self.narrow_grant(callee.grant);
        self.has_truncated_giver |= callee.has_truncated_giver;
        self.expiry_us = find_minimum(self.expiry_us, callee.expiry_us);
        self.revocation = find_minimum(self.revocation, callee.revocation);
        // Epochs of different objects are not comparable.
        if self.object == callee.object {
            self.revocation_epoch = find_minimum(self.revocation_epoch, callee.revocation_epoch);
        }
    }

    fn apply_own_calls(&mut self, reference: &JoinedReference<'_>, host: Option<&Host<'_>>) {
        // Lost events could hold the refusal, or the grant that explains it.
        let is_conclusive = !reference.holder.truncated && self.object.is_some();
        let calls = reference.held.unanswered_calls.iter();
        let missing_calls = calls.filter(|call| is_conclusive && !reference.has_run(call.position));
        let missing_calls = missing_calls.filter_map(|&call| {
            let earlier = reference.execution.and_then(|execution| execution.find_call_up_to(call.position));
            let later = reference.execution.and_then(|execution| execution.find_call_from(call.position));
            let [earlier, later] = [earlier.or(self.last_predecessor), later].map(|run| run.map(|run| run.epoch));
            match host.and_then(|host| host.explain_gap(earlier, later)) {
                None => Some(call),
                Some(Gap::Truncated) => None,
                Some(Gap::Restart { loaded_us }) => {
                    let expiry_us = call.expiry_us.min(loaded_us);
                    Some(UnansweredCall { expiry_us, precedes_early_result: false, ..call })
                }
            }
        });
        // A call outside the grant is refused at once, even if its caller never learns that.
        self.missing_calls =
            MissingCalls::new(missing_calls.map(|call| match self.grant.methods & (1 << call.method) {
                0 => UnansweredCall { expiry_us: 0, precedes_early_result: false, ..call },
                _ => call,
            }));
    }

    /// A lifetime starts no later than the first call under it, or the confirmation of a reference that has it.
    fn limit_expiry(&mut self, reference: &JoinedReference<'_>, options: &Options) {
        let confirmed_us = reference.held.working_since_us.filter(|_| options.shared_clock);
        let start_us = find_minimum(confirmed_us, reference.execution.map(|execution| execution.first_run_us));
        if let (Some(start_us), Some(lifetime_ms)) = (start_us, self.grant.lifetime_ms) {
            let expiry_us = start_us.saturating_add(u64::from(lifetime_ms) * 1000);
            self.expiry_us = find_minimum(self.expiry_us, Some(expiry_us));
        }
    }

    fn narrow_grant(&mut self, other: Grant) {
        self.grant.methods &= other.methods;
        self.grant.onward_gifts &= other.onward_gifts;
        self.grant.lifetime_ms = find_minimum(self.grant.lifetime_ms, other.lifetime_ms);
    }
}

fn find_minimum<T: Ord>(left: Option<T>, right: Option<T>) -> Option<T> {
    left.into_iter().chain(right).min()
}
