"""The rule that every error has a cause in the program or in a fault. It needs the default timeouts."""

import re
from collections.abc import Iterator

from cluster import DEFAULT_TIMEOUTS
from history import CONCURRENT_METHODS, History, Record
from rules import Verdict


def list_errors(history: History) -> Iterator[tuple[Record, Record | None, str]]:
    """Yields each error with its reference, and its call if it has one."""
    for reference in list(history.references.values()):
        if reference.kind != "connect" or reference.seen_name:
            yield from ((reference, None, error) for error in {reference.ready_error, reference.state_error} if error)
        if reference.revoke_error:
            yield history.references[reference.parent], None, f"revoke {reference.revoke_error}"
        yield from ((reference, call, call.any_error) for call in reference.calls or [] if call.any_error)
    for stream in history.streams.values():
        if stream.end not in (None, "end", "dropped") and not (stream.fails and "planned" in stream.end):
            call = history.calls[stream.carrier]
            yield history.references[call.reference], call, f"stream {stream.end}"


def is_caused_by_program(history: History, reference: Record, call: Record | None, error: str) -> bool:
    causes = reference.lineage.causes | reference.lineage.own_causes | {"Overloaded", "Throttled"}
    if any(cause in error for cause in causes) or ("FenceNot" in error and causes & {"CallDropped", "PipelineFailed"}):
        return True
    if not call:
        return False
    details, is_timeout = call.details, re.search("Timeout|Blocked|Expired", error) and "Handoff" not in error
    return bool(
        (
            is_timeout
            and ("timeout" in details or details["nested"] or (call.method in CONCURRENT_METHODS and history.faults))
        )
        or (re.search("Cancelled|cancelled|Stopped", error) and (call.release_mode == "cancel" or details["nested"]))
        or (re.search("Refused|UnknownMethod", error) and "refusal" in details)
        or ("poison" in error and (details["poison"] or (call.reply or {}).get("poison")))
        or ("failed before its message" in error and (call.any_error or call.release_mode or reference.lineage.causes))
        or ("HandlerPanicked" in error and details["panics"])
    )


def is_caused_by_fault(history: History, reference: Record, call: Record | None, error: str) -> bool:
    nodes = reference.lineage.nodes
    if call and reference.confirmed_at < call.made_at and reference.lineage.object:
        # A confirmed reference does not depend on its givers.
        nodes = {history.processes[reference.holder].node, history.find_node(reference.lineage.object)}
    return "ProtocolViolation" not in error and any(fault["node"] in nodes for fault in history.faults)


def check_causes(history: History, verdict: Verdict) -> None:
    for reference, call, error in list_errors(history):
        if history.run["timeouts"] == DEFAULT_TIMEOUTS or "ProtocolViolation" in error:
            has_cause = is_caused_by_program(history, reference, call, error) or is_caused_by_fault(
                history, reference, call, error
            )
            verdict.expect("every error has a cause", has_cause, (call or reference).id, error)
