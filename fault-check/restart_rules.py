"""The rules for persistent objects, evictions and blobs."""

import collections
import itertools
import re

from cluster import DEFAULT_TIMEOUTS, STATE_FAULTS
from history import INFINITY, History, Record, find_creator
from lineage import DROP_ERRORS
from rules import Verdict

# After these faults of its host, a reference to a persistent object may break.
DESTRUCTIVE_FAULTS = {"change_release", "evict", *STATE_FAULTS}


def is_restorable(history: History, reference: Record) -> bool:
    """Whether no exception of docs/persistence.md applies to `reference`, and no fault approaches a lease."""
    lineage = reference.lineage
    if not lineage.object or not history.references[lineage.object].is_persistent or lineage.is_volatile:
        return False
    holder, host_node = history.processes[reference.holder], history.find_node(lineage.object)
    is_destroyed = any(
        fault["kind"] in DESTRUCTIVE_FAULTS and fault["node"] in (host_node, holder.node) for fault in history.faults
    )
    return (
        holder.is_current
        and holder.node != host_node
        and not is_destroyed
        and history.run["timeouts"] == DEFAULT_TIMEOUTS
    )


def is_open(reference: Record) -> bool:
    """Whether its holder has certainly learned that the givers' earlier calls have finished."""
    has_result = any(call.ended_at and not call.error for call in reference.calls)
    lineage = reference.lineage
    return has_result or (lineage.barrier[0] < (reference.source.made_at or 0) and not lineage.causes & DROP_ERRORS)


def check_instances(history: History, verdict: Verdict) -> None:
    instances_by_object = collections.defaultdict(list)
    for instance in history.instances.values():
        if instance.object in history.references and history.references[instance.object].is_persistent:
            instances_by_object[instance.object].append(instance)
    for instances in instances_by_object.values():
        for earlier, later in itertools.pairwise(sorted(instances, key=lambda instance: instance.created_at)):
            dropped_at = earlier.dropped_at or history.processes[find_creator(earlier.id)].ended_at or INFINITY
            verdict.expect("a persistent object has one instance", dropped_at <= later.created_at, earlier.id, later.id)


def check_executions(history: History, verdict: Verdict) -> None:
    """A process's calls of persistent objects must end before those of the node's next process start."""
    intervals: dict[int, tuple[float, float]] = {}
    for call in history.calls.values():
        if call.started_at and history.references[call.object].is_persistent:
            start, end = intervals.get(call.host, (INFINITY, 0))
            intervals[call.host] = (min(start, call.started_at), max(end, call.stopped_at))
        elif call.started_at:
            verdict.expect("an ordinary object ends with its process", call.host == find_creator(call.object), call.id)
    order = sorted(intervals, key=lambda number: (history.processes[number].node, intervals[number]))
    for earlier, later in itertools.pairwise(order):
        if history.processes[earlier].node == history.processes[later].node:
            verdict.expect(
                "a successor waits for its predecessor's handlers",
                intervals[earlier][1] <= intervals[later][0],
                earlier,
                later,
            )


def check_eviction(history: History, verdict: Verdict, eviction: Record) -> None:
    host_node = history.processes[eviction.id].node
    for reference in history.references.values():
        is_held = (
            reference.confirmed_at < eviction.started_at and history.processes[reference.holder].node == eviction.peer
        )
        if is_held and history.find_node(reference.lineage.object) == host_node:
            for call in reference.calls:
                if call.made_at > eviction.ended_at:
                    verdict.expect("no evicted reference is restored", not call.started_at, call.id)


def check_survival(history: History, verdict: Verdict, reference: Record) -> None:
    """Covers a confirmed reference from its confirmation until its holder stops."""
    lineage, holder = reference.lineage, history.processes[reference.holder]
    host_node = history.find_node(lineage.object)
    faults = [fault for fault in history.faults if fault["node"] == host_node and fault["end"] > reference.confirmed_at]
    last_use = max([reference.state_at or 0, *(call.made_at for call in reference.calls)])
    if not any(fault["start"] < last_use for fault in faults):
        return
    causes = lineage.causes & {"Revoked", "GiftExpired"} | lineage.own_causes | {"LocalShutdown"}
    is_planned = all(fault["kind"] in ("takeover", "restart") for fault in history.faults)
    was_interrupted = not is_planned or any(
        process.interrupted_count for process in history.processes.values() if process.node == host_node
    )
    # A detached call breaks its reference if its outcome is unknown.
    if was_interrupted and any(call.is_ignored for call in reference.calls):
        causes |= DROP_ERRORS | {"Session("}
    # The running calls of a reference that has broken end with their session's error.
    pattern = "NotExecuted(BrokenReference" if reference.state_error else "BrokenReference"
    errors = [reference.state_error, *(call.error for call in reference.calls if pattern in (call.error or ""))]
    unexplained = [error for error in errors if error and not any(cause in error for cause in causes)]
    verdict.expect("a reference to a persistent object survives", not unexplained, reference.id, unexplained[:1])
    if was_interrupted or holder.id not in history.run["survivors"]:
        return
    for call in reference.calls:
        details = call.details
        is_plain = not (
            details["streams"] or details["nested"] or details["panics"] or call.release_mode or "timeout" in details
        )
        if is_plain and call.ended_at and call.made_at > reference.confirmed_at:
            is_failed = re.search(
                "SessionEnded|PortClosed|ShuttingDown|Timeout|Expired(?<!GiftExpired)", call.error or ""
            )
            verdict.expect("a planned restart fails no call", not is_failed, call.id, call.error)


def check_fetch(history: History, verdict: Verdict, fetch: Record) -> None:
    expect, fetcher = verdict.expect, find_creator(fetch.id)
    chain = [history.blobs[fetch.blob]]
    while chain[-1].parent:
        chain.append(history.blobs[chain[-1].parent])
    host_node = history.find_node(chain[-1].id)
    if fetcher in history.run["survivors"]:
        expect("every fetch ends", fetch.ended_at, fetch.id)
    if not fetch.ended_at:
        return
    if fetch.error:
        expect("a failed save leaves no file", not fetch.has_file, fetch.id)
    else:
        expect("a fetch delivers the blob's content", fetch.hash == chain[-1].hash, fetch.id)
    if min(gift.revoked_at or INFINITY for gift in chain) < fetch.started_at:
        expect("no fetch starts after revoke", fetch.error, fetch.id)
    is_destroyed = any(fault["kind"] in DESTRUCTIVE_FAULTS and fault["node"] == host_node for fault in history.faults)
    is_stable = fetcher in history.run["survivors"] and history.processes[fetcher].node != host_node
    if (
        is_stable
        and not is_destroyed
        and history.run["timeouts"] == DEFAULT_TIMEOUTS
        and not any(gift.is_revocable for gift in chain)
    ):
        expect("a restart only delays a fetch", not fetch.error, fetch.id, fetch.error)


def check_restart_rules(history: History, verdict: Verdict) -> None:
    check_instances(history, verdict)
    check_executions(history, verdict)
    for eviction in history.evictions:
        if eviction.is_durable:
            check_eviction(history, verdict, eviction)
    for reference in list(history.references.values()):
        if reference.confirmed_at < INFINITY and is_open(reference) and is_restorable(history, reference):
            check_survival(history, verdict, reference)
    for fetch in history.fetches.values():
        check_fetch(history, verdict, fetch)
