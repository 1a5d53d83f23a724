"""The rules for calls, references and streams."""

import collections
import itertools
import re
from typing import Any

from history import INFINITY, SECOND, History, Record, find_creator
from lineage import derive_lineage, find_barrier

SLACK = SECOND
# A message of at most this size is sent inline, so its call has a fixed deadline.
SMALL_BYTES = 7000


class Verdict:
    def __init__(self) -> None:
        self.case_counts: collections.Counter[str] = collections.Counter()
        self.violations: dict[str, list[tuple[Any, ...]]] = collections.defaultdict(list)

    def expect(self, rule: str, holds: object, *details: Any) -> None:
        self.case_counts[rule] += 1
        if not holds:
            self.violations[rule].append(details)


def check_outcome(history: History, verdict: Verdict, call: Record) -> None:
    expect, details, error = verdict.expect, call.details, call.any_error
    expect("a call runs at most once", (call.run_count or 0) <= 1, call.id)
    if call.ended_at and not error:
        has_own_reply = call.reply_id is None or (call.reply_id, call.reply_object) == (call.id, call.object)
        expect("a result's call ran once", call.run_count == 1 and has_own_reply, call.id)
    if error and error.startswith("NotExecuted"):
        expect("NotExecuted never runs", not call.run_count, call.id, error)
    if "refusal" in details or details["poison"]:
        expect("a refused call never runs", not call.run_count, call.id)
    if call.started_at and details["panics"] and call.ended_at:
        expect("a panic is OutcomeUnknown", (error or "").startswith("OutcomeUnknown"), call.id, error)
    for payload, source in [(call.argument_payload, details), (call.result_payload, call.reply)]:
        if payload:
            expect("a value arrives equal", source and payload == [source["bytes"], True], call.id)


def check_timeouts(history: History, verdict: Verdict, call: Record) -> None:
    expect, details, error, caller = verdict.expect, call.details, call.any_error, find_creator(call.id)
    timeout, reply = details.get("timeout", history.timeouts["call_timeout"]), call.reply or details
    has_streams = details["streams"] or reply["streams"]
    if (
        call.ended_at
        and not has_streams
        and (max(details["bytes"], reply["bytes"]) < SMALL_BYTES or "timeout" in details)
    ):
        limit = (
            max(call.queued_at + timeout, call.polled_at)
            + SLACK
            + history.sum_stalls(caller, call.queued_at, call.ended_at)
        )
        expect("a call ends at its timeout", call.ended_at < limit, call.id, call.ended_at - limit, error)
    if error and re.match(r"\w+\((Timeout|Blocked|Expired)", error) and not details["nested"] and call.ended_at:
        expect("no timeout is early", call.ended_at > call.made_at + 0.85 * timeout - 3000, call.id, error)
    if caller in history.run["survivors"] or (call.polled_at or INFINITY) < (
        history.processes[caller].shutdown_at or 0
    ):
        expect("every call ends", call.ended_at or call.released_at, call.id)
    has_deadline = details["bytes"] < SMALL_BYTES and not (details["streams"] or call.is_ignored or details.get("late"))
    if call.started_at and has_deadline and (history.references[call.reference].last_gift_at or 0) < call.made_at:
        lateness = call.started_at - call.queued_at - timeout
        expect("no call starts after its deadline", lateness < SLACK, call.id, lateness)


def check_authority(history: History, verdict: Verdict, call: Record) -> None:
    expect, lineage, start = (
        verdict.expect,
        derive_lineage(history, history.references[call.reference]),
        call.started_at or 0,
    )
    if lineage.revoked_at < INFINITY:
        expect("no call starts after revoke", start <= lineage.revoked_at, call.id, start - lineage.revoked_at)
    for rule, limit in [
        ("no call starts after Failed", lineage.failed_at),
        ("no call starts after a gift's lifetime", lineage.expiry + SLACK / 2),
    ]:
        if limit < INFINITY:
            # A handler records its start after the node has started it. Only a revocation waits for that.
            stall = history.sum_stalls(call.host, limit - SLACK, start) if start else 0
            expect(rule, start <= limit + stall, call.id, start - limit)
    if call.method in lineage.excluded:
        expect("only granted methods run", not start, call.id)


def check_execution(history: History, verdict: Verdict, call: Record) -> None:
    expect, reference = verdict.expect, history.references[call.reference]
    lineage, start = derive_lineage(history, reference), call.started_at
    expect("a call runs on the named object", call.object == lineage.object, call.id, call.object, lineage.object)
    expect(
        "the host sees the holder as the caller", call.caller == history.processes[find_creator(call.id)].key, call.id
    )
    expect(
        "no call runs on a dropped instance", start < (history.instances[call.instance].dropped_at or INFINITY), call.id
    )
    unblocked_at, earlier_id = find_barrier(reference, call.made_at)
    expect("a reference's calls run in order", unblocked_at <= start, call.id, earlier_id)
    if lineage.depth:
        expect("a giver's earlier calls run first", lineage.barrier[0] <= start, call.id, lineage.barrier[1])


def check_reference(history: History, verdict: Verdict, reference: Record) -> None:
    expect, lineage = verdict.expect, derive_lineage(history, reference)
    for earlier, later in itertools.pairwise(sorted(reference.started, key=lambda call: call.started_at)):
        expect("a reference's calls run one at a time", earlier.unblocked_at <= later.started_at, earlier.id, later.id)
    if reference.calls and lineage.missing_call:
        expect("no gift passes a dropped call", not reference.started, reference.id, lineage.missing_call)
    if reference.calls and lineage.is_forbidden:
        expect("a final gift is not passed on", not reference.started, reference.id)
    if reference.calls and reference.promise_call and not reference.parent:
        expect("a failed pipeline runs nothing", not reference.started, reference.id)
    last_made_at = max((call.made_at for call in reference.started), default=0)
    for call in reference.unstarted:
        if call.is_ignored and call.released_at:
            expect("no detached call is skipped", last_made_at < call.released_at, call.id)
    if reference.ready_at and not reference.ready_error:
        expected_name = lineage.object and history.references[lineage.object].object_name
        has_host = reference.kind != "connect" or history.find_node(lineage.object) == reference.host_index
        expect(
            "a confirmed reference names its object", reference.seen_name == expected_name and has_host, reference.id
        )


def check_handoff(history: History, verdict: Verdict, reference: Record) -> None:
    expect, source, survivors = verdict.expect, reference.source, history.run["survivors"]

    def is_timely(process: int, start: float, end: float) -> bool:
        return end < start + history.timeouts["handoff_timeout"] + SLACK + history.sum_stalls(process, start, end)

    if reference.ready_at and (not reference.promise_call or reference.received_at):
        start = max(reference.waited_at, reference.received_at or 0)
        expect(
            "a handoff ends in time",
            is_timely(reference.holder, start, reference.ready_at),
            reference.id,
            reference.ready_at - start,
        )
    if reference.wait_count and reference.holder in survivors:
        expect("a handoff ends in time", False, reference.id)
    if reference.revoke_at:
        giver = history.references[reference.parent].holder
        if reference.revoked_at or giver in survivors:
            expect(
                "revoke ends in time",
                is_timely(giver, reference.revoke_at, reference.revoked_at or history.run["end"]),
                reference.id,
            )
    if reference.kind == "redeem":
        is_confirmed = bool(reference.started) or reference.confirmed_at < INFINITY
        source.success_count = (source.success_count or 0) + is_confirmed
        if source.redemption_count > 1:
            expect("a certificate works once", source.success_count <= 1, source.id)
        if source.recipient_key != history.processes[reference.holder].key:
            expect("a certificate works only for its recipient", not is_confirmed, reference.id)
        if reference.received_at > source.issued_at + history.timeouts["certificate_ttl"] + SLACK / 4:
            expect("a certificate expires", not is_confirmed, reference.id)


def check_stream(history: History, verdict: Verdict, stream: Record) -> None:
    expect, survivors = verdict.expect, history.run["survivors"]
    if stream.has_source and find_creator(stream.id) in survivors:
        expect("every source is dropped", stream.source_bytes is not None, stream.id)
    if not stream.read_start:
        return
    call = history.calls[stream.carrier]
    if (find_creator(call.id) if stream.is_result else call.host) in survivors:
        expect("every stream ends", stream.end, stream.id)
    if stream.end:
        expect(
            "a stream's bytes arrive in order and once",
            stream.end != "corrupt" and stream.read_bytes <= stream.length,
            stream.id,
        )
    if stream.end == "end":
        expect("a truncated stream fails", stream.read_bytes == stream.length and not stream.fails, stream.id)
        revoked_at = derive_lineage(history, history.references[call.reference]).revoked_at
        if revoked_at < INFINITY and stream.source_end:
            expect(
                "a revocation fails open streams",
                stream.source_end < revoked_at,
                stream.id,
                stream.source_end - revoked_at,
            )


def check_core_rules(history: History, verdict: Verdict) -> None:
    for reference in list(history.references.values()):
        check_reference(history, verdict, reference)
        check_handoff(history, verdict, reference)
    for call in history.calls.values():
        check_outcome(history, verdict, call)
        check_timeouts(history, verdict, call)
        check_authority(history, verdict, call)
        if call.started_at:
            check_execution(history, verdict, call)
    for stream in history.streams.values():
        check_stream(history, verdict, stream)
    for wait in history.waits.values():
        if find_creator(wait.id) in history.run["survivors"]:
            verdict.expect("writable and wait_for_state end", wait.reference is None, wait.reference)
    verdict.expect("only calls that were made run", not any(call.run_count for call in history.unmade_calls))
    failures = [process.failure for process in history.processes.values() if process.failure] + history.run["crashes"]
    verdict.expect("no process panics, hangs or fails to start", not failures, failures)
    verdict.expect("an idle node's tables are empty", not history.run["leftovers"], history.run["leftovers"])
