"""Reads the events that the processes have recorded, and joins them into calls, references and streams."""

import collections
import itertools
import json
import types
from pathlib import Path
from typing import Any

INFINITY = float("inf")
SECOND = 1_000_000
CONCURRENT_METHODS = ("parallel", "open_parallel")

# A process's number, and the fields of one of its events. The first two are the kind and, for most kinds, an ID.
Event = tuple[int, list[Any]]

# The events that only set attributes: their table, and the names of their fields after the ID.
PLAIN_EVENTS = {
    "queued": ("calls", "queued_at"),
    "finish": ("calls", "finished_at was_cancelled"),
    "outcome": ("calls", "read_at ended_at error"),
    "releasing": ("calls", "releasing_at release_mode"),
    "released": ("calls", "releasing_at released_at release_mode release_error"),
    "result": ("calls", "reply_id reply_object"),
    "reply": ("calls", "reply"),
    "nested": ("calls", "outer_call"),
    "gift": ("references", "made_at parent carrier kind details"),
    "issued": ("references", "issued_at recipient_key"),
    "revoke": ("references", "revoke_at"),
    "revoked": ("references", "revoke_at revoked_at revoke_error"),
    "stream": ("streams", "carrier is_result length fails made_at"),
    "source_end": ("streams", "source_end"),
    "source_drop": ("streams", "source_bytes"),
    "read_start": ("streams", "read_start"),
    "read": ("streams", "read_at read_bytes end"),
    "instance": ("instances", "created_at object"),
    "instance_drop": ("instances", "dropped_at"),
    "blob": ("blobs", "hash"),
    "blob_gift": ("blobs", "parent is_revocable"),
    "blob_revoke": ("blobs", "revoke_at"),
    "blob_revoked": ("blobs", "revoked_at"),
    "fetch": ("fetches", "started_at blob"),
    "fetched": ("fetches", "ended_at hash has_file error"),
    "watch": ("waits", "reference"),
}


class Record(types.SimpleNamespace):
    """An attribute that no event has set is `None`."""

    def __init__(self, id: int) -> None:
        self.id = id

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        return None

    def set_fields(self, names: str, values: list[Any]) -> None:
        vars(self).update(zip(names.split(), values, strict=True))


class Table(dict[int, Record]):
    def __missing__(self, id: int) -> Record:
        self[id] = Record(id)
        return self[id]


def read_events(directory: Path) -> list[Event]:
    events = []
    for path in directory.glob("*.log"):
        lines = path.read_text().split("\n")[:-1]
        events += [(int(path.stem), event) for event in json.loads(f"[{','.join(lines)}]")]
    return events


def find_creator(id: int) -> int:
    """Returns the number of the process that has allocated `id`."""
    return id // 100_000_000


def normalize_name(name: str | None) -> str | None:
    """Release 0.3.0 prints an incarnation in the ID of a persistent object, whose number has its highest bit set."""
    host, _, number = name.split("/") if name else (None, None, 0)
    return f"{host}/persistent/{number}" if int(number) >> 63 else name


class History:
    def __init__(self, events: list[Event], run: dict[str, Any]) -> None:
        self.run, self.faults = run, run["faults"]
        self.timeouts = {key: seconds * SECOND for key, seconds in run["timeouts"].items()}
        self.calls, self.references, self.streams, self.instances = Table(), Table(), Table(), Table()
        self.blobs, self.fetches, self.waits, self.processes = Table(), Table(), Table(), Table()
        self.objects_by_name: dict[str, int] = {}
        self.evictions: list[Record] = []
        self.stalls: dict[int, list[tuple[int, int]]] = collections.defaultdict(list)
        for process, event in events:
            self.add_event(process, *event)
        for number, time in run["kill_times"].items():
            killed = self.processes[int(number)]
            killed.ended_at = min(killed.ended_at or INFINITY, time)
        self.unmade_calls = [self.calls.pop(id) for id, call in list(self.calls.items()) if call.made_at is None]
        self.link_calls()
        self.link_references()

    def add_event(self, process: int, kind: str, id: int, *values: Any) -> None:
        calls, references, fields = self.calls, self.references, list(values)
        match kind:
            case _ if kind in PLAIN_EVENTS:
                table, names = PLAIN_EVENTS[kind]
                getattr(self, table)[id].set_fields(names, fields)
            case "call":
                calls[id].set_fields("made_at reference method details", fields)
                if "result" in calls[id].details:
                    references[calls[id].details["result"]].promise_call = calls[id]
            case "start":
                run_count = (calls[id].run_count or 0) + 1
                calls[id].set_fields("started_at object caller instance host run_count", [*fields, process, run_count])
            case "poll":
                calls[id].polled_at = calls[id].polled_at or fields[0]
            case "none":
                calls[id].returns_none = True
            case "payload":
                setattr(calls[id], "result_payload" if fields[0] else "argument_payload", fields[1:])
            case "object":
                references[id].set_fields("object_name is_persistent kind holder", [*fields, "object", process])
                self.objects_by_name[fields[0]] = id
            case "connect":
                names = "made_at ready_at host_index seen_name ready_error kind holder waited_at"
                references[id].set_fields(names, [*fields, "connect", process, fields[0]])
            case "redeem":
                references[id].set_fields("received_at certificate kind holder", [*fields, "redeem", process])
            case "receive":
                references[id].set_fields("received_at holder", [*fields, process])
            case "pipeline":
                references[id].holder = process
            case "wait":
                references[id].wait_count = (references[id].wait_count or 0) + 1
            case "ready":
                references[id].wait_count = (references[id].wait_count or 1) - 1
                if references[id].ready_at is None:
                    references[id].set_fields("waited_at ready_at ready_error seen_name", fields)
            case "state" if references[id].state is None:
                references[id].set_fields("state_at state state_error", fields)
            case "source":
                self.streams[id].has_source = True
            case "blob_ready":
                self.blobs[id].set_fields("ready_at holder", [*fields, process])
            case "starting":
                self.processes[process].set_fields("node spawned_at is_current", [id, *fields])
            case "node":
                self.processes[process].set_fields("started_at key", fields)
            case "shutdown":
                self.processes[process].shutdown_at = id
            case "exit":
                self.processes[process].ended_at = id
            case "restart":
                self.processes[process].set_fields("is_handed_over interrupted_count durations", fields)
            case "panic" | "start_error":
                self.processes[process].failure = fields[0]
            case "stall":
                self.stalls[process].append((id, fields[0]))
            case "evicted":
                self.evictions.append(Record(process))
                self.evictions[-1].set_fields("peer started_at ended_at is_durable", [id, *fields])

    def find_node(self, id: int | None) -> int | None:
        """Returns the index of the node that has allocated `id`."""
        return self.processes[find_creator(id)].node if id else None

    def sum_stalls(self, process: int, start: float, end: float) -> float:
        return sum(max(0, min(end, last) - max(start, first)) for first, last in self.stalls[process])

    def link_calls(self) -> None:
        for call in self.calls.values():
            reference = self.references[call.reference]
            reference.calls = reference.calls or []
            reference.calls.append(call)
            call.queued_at = call.queued_at or INFINITY
            # A handler also ends with its process.
            call.stopped_at = call.finished_at or (call.host and self.processes[call.host].ended_at) or INFINITY
            call.unblocked_at = call.started_at if call.method in CONCURRENT_METHODS else call.stopped_at
            call.is_ignored = call.release_mode in ("drop", "detach") and not call.release_error
            # The earliest and the latest time at which the program has read an error or cancelled.
            if call.release_mode == "cancel" or call.release_error or (call.release_mode and not call.released_at):
                call.waived_at = call.releasing_at
            elif call.is_ignored or call.polled_at is None:
                call.waived_at = INFINITY
            else:
                call.waived_at = call.polled_at if call.details["nested"] or not call.read_at else call.read_at
            call.waived_by = INFINITY if call.is_ignored else call.released_at or call.ended_at or INFINITY
            call.any_error = call.error or call.release_error

    def link_references(self) -> None:
        """Derives the interval in which each gift's fence was fixed."""
        for reference in list(self.references.values()):
            reference.calls, reference.seen_name = reference.calls or [], normalize_name(reference.seen_name)
            started = sorted((call for call in reference.calls if call.started_at), key=lambda call: call.queued_at)
            reference.started, reference.unstarted = started, [call for call in reference.calls if not call.started_at]
            reference.queue_times = [call.queued_at for call in started]
            reference.barriers = list(itertools.accumulate(((call.unblocked_at, call.id) for call in started), max))
            reference.first_start = min((call.started_at for call in started), default=INFINITY)
            is_ready = reference.ready_at and not reference.ready_error
            result_times = [call.ended_at for call in started if call.ended_at and not call.error]
            reference.confirmed_at = min([reference.ready_at if is_ready else INFINITY, *result_times])
            source = self.references[reference.certificate] if reference.kind == "redeem" else reference
            reference.source, reference.parent, reference.details = source, source.parent, source.details or {}
            if reference.kind == "redeem":
                source.redemption_count = (source.redemption_count or 0) + 1
            if reference.kind == "argument":
                carrier = self.calls.get(reference.carrier, Record(0))
                reference.fence = (carrier.made_at or INFINITY, carrier.queued_at or INFINITY)
            elif reference.kind == "result":
                reference.fence = (reference.made_at, min(reference.received_at or INFINITY, reference.first_start))
            elif reference.parent:
                reference.fence = (source.made_at, source.issued_at or INFINITY)
        for reference in self.references.values():
            if reference.parent:
                parent = self.references[reference.parent]
                parent.last_gift_at = max(parent.last_gift_at or 0, reference.fence[1])
