"""Alters a recorded history once for each rule, and expects that rule to report a further violation."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from check import check_events
from cluster import DEFAULT_TIMEOUTS
from history import INFINITY, SECOND, Event, History, Record, find_creator
from lineage import find_barrier
from restart_rules import is_restorable

# A rule, the events that replace those with the same kind and ID, and changes of `run.json`. Without further fields, an
# event only removes.
Plant = tuple[str, list[Event], dict[str, Any]]

LATE = 100 * SECOND


def find_record(records: Iterable[Record], condition: Callable[[Record], object]) -> Record:
    return next(record for record in records if condition(record))


class Planter:
    def __init__(self, history: History) -> None:
        self.history, self.calls = history, list(history.calls.values())
        self.references = list(history.references.values())
        self.plain = self.find_call(self.is_plain)

    def is_plain(self, call: Record) -> bool:
        """Whether it is a small call with a result, of a process that has survived."""
        has_result = (
            call.reply_id and call.method == "serial" and find_creator(call.id) in self.history.run["survivors"]
        )
        return has_result and all(
            own["bytes"] < 1000 and not own["streams"] and "timeout" not in own for own in (call.details, call.reply)
        )

    def find_call(self, condition: Callable[[Record], object]) -> Record:
        return find_record(self.calls, condition)

    def get_reference(self, call: Record) -> Record:
        return self.history.references[call.reference]

    def get_lineage(self, call: Record) -> Record:
        return self.get_reference(call).lineage

    def create_start(self, call: Record, **changes: Any) -> Event:
        own = dict(
            host=call.host or self.plain.host,
            time=call.started_at or call.queued_at + 1,
            object=self.get_lineage(call).object or self.plain.object,
            caller=self.history.processes[find_creator(call.id)].key,
        )
        own.update(changes)
        return own["host"], [
            "start",
            call.id,
            own["time"],
            own["object"],
            own["caller"],
            call.instance or self.plain.instance,
        ]

    def create_outcome(self, call: Record, error: str | None = None, delay: int = 0) -> Event:
        return find_creator(call.id), ["outcome", call.id, call.ended_at + delay, call.ended_at + delay, error]

    def start_unstarted_call(self, condition: Callable[[Record], object]) -> list[Event]:
        """`condition` selects the call's reference."""
        return [
            self.create_start(self.find_call(lambda call: not call.started_at and condition(self.get_reference(call))))
        ]

    def list_call_plants(self) -> Iterator[Plant]:
        plain, start, end, find_call = self.plain, self.create_start, self.create_outcome, self.find_call
        yield "a call runs at most once", [start(plain), start(plain)], {}
        yield "a result's call ran once", [(1, ["start", plain.id])], {}
        yield "NotExecuted never runs", [end(plain, "NotExecuted(ShuttingDown)")], {}
        yield "only calls that were made run", [(1, ["start", 1, plain.started_at, plain.object, "key", 0])], {}
        yield "a refused call never runs", [start(find_call(lambda call: "refusal" in call.details))], {}
        yield (
            "a panic is OutcomeUnknown",
            [end(find_call(lambda call: call.started_at and call.details["panics"] and call.ended_at))],
            {},
        )
        yield "a value arrives equal", [(1, ["payload", plain.id, False, plain.details["bytes"], False])], {}
        yield "a call ends at its timeout", [end(plain, delay=LATE)], {}
        yield "no timeout is early", [end(plain, "OutcomeUnknown(Timeout {})")], {}
        yield "every call ends", [(1, ["outcome", plain.id])], {}
        last = find_call(lambda call: self.is_plain(call) and not self.get_reference(call).last_gift_at)
        yield "no call starts after its deadline", [start(last, time=last.started_at + LATE)], {}
        other = find_record(
            self.references, lambda reference: reference.kind == "object" and reference.id != plain.object
        )
        yield "a call runs on the named object", [start(plain, object=other.id)], {}
        yield "the host sees the holder as the caller", [start(plain, caller="other")], {}
        yield "no call runs on a dropped instance", [(1, ["instance_drop", plain.instance, plain.started_at - 1])], {}
        yield "every error has a cause", [end(plain, "OutcomeUnknown(ProtocolViolation)")], {}
        yield "writable and wait_for_state end", [(1, ["watch", plain.id, plain.reference])], {}
        yield "no process panics, hangs or fails to start", [(1, ["panic", 0, "planted"])], {}
        yield "an idle node's tables are empty", [], dict(leftovers={"0": {"object_count": 1}})

    def list_order_plants(self) -> Iterator[Plant]:
        start, find_call, get_reference = self.create_start, self.find_call, self.get_reference
        second = find_call(lambda call: call.started_at and find_barrier(get_reference(call), call.made_at)[1])
        early_start = start(second, time=find_barrier(get_reference(second), second.made_at)[0] - 1)
        yield "a reference's calls run in order", [early_start], {}
        first = find_call(
            lambda call: self.is_plain(call) and get_reference(call).started[-1].started_at > call.started_at
        )
        yield "a reference's calls run one at a time", [(1, ["finish", first.id, first.finished_at + LATE, False])], {}
        gifted = find_call(
            lambda call: call.started_at and self.get_lineage(call).depth > 2 and self.get_lineage(call).barrier[1]
        )
        yield "a giver's earlier calls run first", [start(gifted, time=self.get_lineage(gifted).barrier[0] - 1)], {}
        yield (
            "no gift passes a dropped call",
            self.start_unstarted_call(lambda reference: reference.lineage.missing_call),
            {},
        )
        skipping = find_call(
            lambda call: any(
                other.is_ignored and (other.released_at or INFINITY) < call.made_at
                for other in get_reference(call).unstarted
            )
        )
        yield "no detached call is skipped", [start(skipping)], {}
        yield (
            "a failed pipeline runs nothing",
            self.start_unstarted_call(lambda reference: reference.promise_call and not reference.parent),
            {},
        )

    def list_gift_plants(self) -> Iterator[Plant]:
        plain, start, find_call, get_lineage = self.plain, self.create_start, self.find_call, self.get_lineage

        def confirm_redemption(condition: Callable[[Record], object]) -> list[Event]:
            own = find_record(self.references, lambda own: own.kind == "redeem" and not own.started and condition(own))
            return [(own.holder, ["ready", own.id, own.received_at, own.received_at, None, None])]

        yield (
            "no call starts after Failed",
            [(1, ["state", plain.reference, plain.started_at - 10 * SECOND, "Failed", "Revoked"])],
            {},
        )
        yield (
            "a certificate works once",
            confirm_redemption(lambda own: own.source.success_count and own.confirmed_at == INFINITY),
            {},
        )
        yield (
            "a certificate works only for its recipient",
            confirm_redemption(lambda own: "WrongRecipient" in own.lineage.causes),
            {},
        )
        valid = find_record(self.references, lambda reference: reference.kind == "redeem" and reference.started)
        yield (
            "a certificate expires",
            [(valid.holder, ["redeem", valid.id, valid.received_at + LATE, valid.certificate])],
            {},
        )
        yield "only granted methods run", [start(find_call(lambda call: call.method in get_lineage(call).excluded))], {}
        yield (
            "a final gift is not passed on",
            self.start_unstarted_call(lambda reference: reference.lineage.is_forbidden),
            {},
        )
        expiring = find_call(
            lambda call: (
                get_lineage(call).expiry < (call.started_at or 0) + LATE / 2 and self.get_reference(call).ready_at
            )
        )
        yield "no call starts after a gift's lifetime", [start(expiring, time=expiring.started_at + LATE)], {}
        revoked = find_call(
            lambda call: (
                call.started_at and get_lineage(call).revoked_at < INFINITY and not self.get_reference(call).revoked_at
            )
        )
        yield "no call starts after revoke", [start(revoked, time=get_lineage(revoked).revoked_at + 1)], {}
        gift = find_record(self.references, lambda own: own.kind == "argument" and own.ready_at and not own.ready_error)
        yield (
            "a handoff ends in time",
            [(gift.holder, ["ready", gift.id, gift.waited_at, gift.ready_at + LATE, None, gift.seen_name])],
            {},
        )
        yield (
            "a confirmed reference names its object",
            [(gift.holder, ["ready", gift.id, gift.waited_at, gift.ready_at, None, "a/b/1"])],
            {},
        )
        revocable = find_record(self.references, lambda reference: reference.revoked_at)
        yield (
            "revoke ends in time",
            [(1, ["revoked", revocable.id, revocable.revoke_at, revocable.revoked_at + LATE, None])],
            {},
        )

    def list_stream_plants(self) -> Iterator[Plant]:
        history = self.history
        complete = [stream for stream in history.streams.values() if stream.end == "end" and stream.source_end]
        stream = find_record(
            complete,
            lambda own: (
                not own.is_result
                and history.calls[own.carrier].host in history.run["survivors"]
                and find_creator(own.id) in history.run["survivors"]
            ),
        )
        yield "every source is dropped", [(1, ["source_drop", stream.id])], {}
        yield "every stream ends", [(1, ["read", stream.id])], {}
        yield "a stream's bytes arrive in order and once", [(1, ["read", stream.id, stream.read_at, 0, "corrupt"])], {}
        yield "a truncated stream fails", [(1, ["read", stream.id, stream.read_at, stream.length - 1, "end"])], {}
        revoked = find_record(complete, lambda own: self.get_lineage(history.calls[own.carrier]).revoked_at < INFINITY)
        yield "a revocation fails open streams", [(1, ["source_end", revoked.id, revoked.source_end + LATE])], {}

    def list_restart_plants(self) -> Iterator[Plant]:
        history, find_call = self.history, self.find_call
        # These rules need the default timeouts, and a restart that has interrupted no call.
        defaults = history.run["timeouts"] = DEFAULT_TIMEOUTS
        restored = find_call(
            lambda call: (
                self.is_plain(call)
                and self.get_reference(call).started[0].host != call.host
                and self.get_reference(call).confirmed_at < call.made_at
                and is_restorable(history, self.get_reference(call))
                and not (self.get_lineage(call).own_causes or call.details["nested"] or call.release_mode)
            )
        )
        reference = self.get_reference(restored)
        first, holder = reference.started[0], history.processes[reference.holder]
        reports: list[Event] = [
            (number, ["restart", process.ended_at or 0, True, 0, []])
            for number, process in history.processes.items()
            if process.durations
        ]
        yield (
            "a persistent object has one instance",
            [(1, ["instance_drop", first.instance, restored.started_at + LATE])],
            {},
        )
        yield (
            "a successor waits for its predecessor's handlers",
            [(1, ["finish", first.id, restored.started_at + LATE, False])],
            {},
        )
        ordinary = find_call(lambda call: call.started_at and not history.references[call.object].is_persistent)
        other_host = next(number for number in history.processes if number != ordinary.host)
        yield "an ordinary object ends with its process", [self.create_start(ordinary, host=other_host)], {}
        yield (
            "no evicted reference is restored",
            [(first.host, ["evicted", holder.node, restored.made_at - 1, restored.made_at - 1, True])],
            {},
        )
        yield (
            "a reference to a persistent object survives",
            [(1, ["state", reference.id, restored.ended_at, "Broken", "RestoreRefused"])],
            dict(timeouts=defaults),
        )
        yield (
            "a planned restart fails no call",
            [*reports, self.create_outcome(restored, "OutcomeUnknown(SessionEnded)")],
            dict(timeouts=defaults),
        )

    def list_blob_plants(self) -> Iterator[Plant]:
        history = self.history

        def is_direct(fetch: Record) -> bool:
            gift = history.blobs[fetch.blob]
            is_remote = (
                gift.parent
                and history.blobs[gift.parent].hash
                and history.find_node(gift.parent) != history.find_node(fetch.id)
            )
            return (
                fetch.hash
                and is_remote
                and not gift.is_revocable
                and find_creator(fetch.id) in history.run["survivors"]
            )

        fetch = find_record(history.fetches.values(), is_direct)
        yield "every fetch ends", [(1, ["fetched", fetch.id])], {}
        yield (
            "a fetch delivers the blob's content",
            [(1, ["fetched", fetch.id, fetch.ended_at, "other", False, None])],
            {},
        )
        yield "a failed save leaves no file", [(1, ["fetched", fetch.id, fetch.ended_at, None, True, "Io"])], {}
        yield "no fetch starts after revoke", [(1, ["blob_revoked", fetch.blob, fetch.started_at - 1])], {}
        yield (
            "a restart only delays a fetch",
            [(1, ["fetched", fetch.id, fetch.ended_at, None, False, "Call"])],
            dict(timeouts=DEFAULT_TIMEOUTS),
        )


def find_missed_rules(events: list[Event], run: dict[str, Any]) -> list[str]:
    """The result includes each rule that has cases but no plant."""
    history, original = check_events(events, dict(run))
    planter, missed_rules = Planter(history), set(original.case_counts)
    with_defaults = check_events(events, dict(run, timeouts=DEFAULT_TIMEOUTS))[1]
    plants = [
        *planter.list_call_plants(),
        *planter.list_order_plants(),
        *planter.list_gift_plants(),
        *planter.list_stream_plants(),
        *planter.list_restart_plants(),
        *planter.list_blob_plants(),
    ]
    for rule, changes, run_changes in plants:
        replaced = {(kind, id) for _, (kind, id, *_) in changes}
        altered = [event for event in events if (event[1][0], event[1][1]) not in replaced]
        verdict = check_events(altered + [change for change in changes if len(change[1]) > 2], run | run_changes)[1]
        baseline = with_defaults if "timeouts" in run_changes else original
        if len(verdict.violations[rule]) > len(baseline.violations[rule]):
            missed_rules.discard(rule)
        else:
            missed_rules.add(rule)
    print(f"planted a violation for each of {len(plants)} rules", flush=True)
    return sorted(missed_rules)
