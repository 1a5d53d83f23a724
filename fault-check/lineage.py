"""Derives what each reference inherits along its chain of gifts."""

import bisect

from history import INFINITY, SECOND, History, Record, find_creator

# The errors that each restriction of a gift permits.
RESTRICTION_ERRORS = dict(
    lifetime="GiftExpired", final="OnwardGiftForbidden", excluded="NotGranted", revocable="RevocationDepth"
)
DROP_ERRORS = frozenset({"CallDropped", "IncompleteCall"})


def find_barrier(reference: Record, time: float) -> tuple[float, int | None]:
    """Returns when the calls that were made on `reference` before `time` stopped blocking it, and the last of them."""
    index = bisect.bisect_left(reference.queue_times, time)
    return reference.barriers[index - 1] if index else (0, None)


def derive_lineage(history: History, reference: Record) -> Record:
    """
    `causes` has the errors that the program itself has made possible, and `own_causes` those that gifts do not inherit.
    `nodes` has every node on which the reference has depended.
    """
    if reference.lineage:
        return reference.lineage
    lineage = reference.lineage = Record(reference.id)
    lineage.barrier, lineage.revoked_at, lineage.expiry, lineage.failed_at = (0, None), INFINITY, INFINITY, INFINITY
    lineage.excluded, lineage.depth, lineage.causes, lineage.own_causes = frozenset(), 0, set(), frozenset()
    lineage.nodes = {history.processes[reference.holder].node if reference.holder else None}
    origins = []
    if reference.kind == "object":
        lineage.object = reference.id
    elif reference.kind == "connect":
        lineage.object = history.objects_by_name.get(reference.seen_name) if reference.seen_name else None
        lineage.nodes.add(reference.host_index)
    elif reference.parent:
        origins += inherit_from_giver(history, reference)
    if call := reference.promise_call:
        called = derive_lineage(history, history.references[call.reference])
        origins.append(called)
        timeout = call.details.get("timeout", history.timeouts["call_timeout"])
        is_late = (call.finished_at or INFINITY) > call.made_at + timeout - SECOND / 2
        may_break = is_late or called.own_causes or called.causes & {"CallDropped", "PipelineFailed"}
        is_abandoned = call.any_error or call.release_mode == "cancel" or (may_break and not call.ended_at)
        if not call.started_at or call.returns_none or call.details["panics"] or is_abandoned:
            lineage.causes.add("PipelineFailed")
    if any(call.is_ignored for call in reference.unstarted):
        lineage.own_causes = DROP_ERRORS
    if reference.state == "Failed":
        lineage.failed_at = min(lineage.failed_at, reference.state_at)
    for origin in origins:
        lineage.causes |= origin.causes
        lineage.nodes |= origin.nodes
    return lineage


def inherit_from_giver(history: History, reference: Record) -> list[Record]:
    """Returns the lineages on which the gift depends."""
    lineage, parent, details, source = (
        reference.lineage,
        history.references[reference.parent],
        reference.details,
        reference.source,
    )
    inherited = derive_lineage(history, parent)
    origins, restrictions = [inherited], [inherited]
    start, end = reference.fence
    lineage.object, lineage.depth = inherited.object, inherited.depth + 1
    # The gift of a promise has its own handoff, which can succeed after the giver has abandoned the call.
    lineage.failed_at = INFINITY if parent.promise_call else inherited.failed_at
    lineage.barrier = max(inherited.barrier, find_barrier(parent, start), key=lambda barrier: barrier[0])
    missing_ids = [call.id for call in parent.unstarted if call.queued_at < start and call.waived_at > end]
    lineage.missing_call = inherited.missing_call or next(iter(missing_ids), None)
    # A gift also fails if its reference breaks before it is sent.
    sent_at = reference.ready_at or reference.state_at or INFINITY
    if any(
        call.made_at < (sent_at if call.is_ignored else end) and call.waived_by > start for call in parent.unstarted
    ):
        lineage.causes |= DROP_ERRORS

    giver, host_node = (
        history.processes[find_creator(source.id) if reference.kind != "result" else parent.holder],
        history.find_node(lineage.object),
    )
    is_onward = reference.holder and history.processes[reference.holder].node not in (giver.node, host_node)
    lineage.is_forbidden = inherited.is_forbidden or (inherited.is_final and is_onward)
    if reference.kind == "result":
        called = derive_lineage(history, history.references[history.calls[reference.carrier].reference])
        origins.append(called)
        if called.object and history.find_node(called.object) == host_node:
            restrictions.append(called)
    lineage.excluded = frozenset(filter(None, [details.get("excluded")])).union(
        *(other.excluded for other in restrictions)
    )
    lineage.is_final = details.get("final") or any(other.is_final for other in restrictions)
    revoked_at = source.revoked_at if source.revoked_at and not source.revoke_error else INFINITY
    lineage.revoked_at = min(revoked_at, *(other.revoked_at for other in restrictions))
    confirmed_at = min(reference.first_start, reference.ready_at or INFINITY)
    lineage.expiry = min(confirmed_at + details.get("lifetime", INFINITY), *(other.expiry for other in restrictions))
    # docs/persistence.md, "References that do not survive"
    has_volatile_revoker = "revocable" in details and (not giver.is_current or giver.node == host_node)
    lineage.is_volatile = has_volatile_revoker or any(other.is_volatile for other in restrictions)

    lineage.causes |= {error for restriction, error in RESTRICTION_ERRORS.items() if restriction in details}
    if source.revoke_at:
        lineage.causes.add("Revoked")
    if reference.kind == "redeem":
        if source.redemption_count > 1:
            lineage.causes.add("AlreadyRedeemed")
        if source.recipient_key != history.processes[reference.holder].key:
            lineage.causes.add("WrongRecipient")
        if reference.received_at > source.made_at + history.timeouts["certificate_ttl"] * 0.85:
            lineage.causes.add("CertificateExpired")
    return origins
