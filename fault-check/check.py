"""Checks a recorded run again, or prints calls and references of it. Usage: check.py DIRECTORY [ID]..."""

import json
import sys
from pathlib import Path
from typing import Any

from causes import check_causes
from history import Event, History, Record, read_events
from restart_rules import check_restart_rules
from rules import Verdict, check_core_rules

# Chains of gifts have thousands of links.
sys.setrecursionlimit(1_000_000)

DERIVED_FIELDS = {
    "calls",
    "started",
    "unstarted",
    "queue_times",
    "barriers",
    "lineage",
    "source",
    "seen_name",
    "object_name",
}


def check_events(events: list[Event], run: dict[str, Any]) -> tuple[History, Verdict]:
    history, verdict = History(events, run), Verdict()
    check_core_rules(history, verdict)
    check_restart_rules(history, verdict)
    check_causes(history, verdict)
    return history, verdict


def read_run(directory: Path) -> tuple[list[Event], dict[str, Any]]:
    return read_events(directory), json.loads((directory / "run.json").read_text())


def print_violations(verdict: Verdict) -> None:
    for rule, violations in verdict.violations.items():
        print(f"  {rule}: {len(violations)} of {verdict.case_counts[rule]}: {str(violations[:3])[:600]}", flush=True)


def print_record(record: Record) -> None:
    fields = {key: value for key, value in vars(record).items() if value is not None and key not in DERIVED_FIELDS}
    print(*(f"{key}={value.id if isinstance(value, Record) else value}" for key, value in fields.items()), end="\n\n")


def print_chain(history: History, id: int) -> None:
    """Prints a stream, call or reference, and the latest gifts from which it derives."""
    if stream := history.streams.get(id):
        print_record(stream)
        id = stream.carrier
    if call := history.calls.get(id):
        print_record(call)
        id = call.reference
    for _ in range(4):
        reference = history.references[id]
        print_record(reference)
        if not (id := reference.parent or (reference.promise_call and reference.promise_call.reference)):
            break


def main() -> int:
    history, verdict = check_events(*read_run(Path(sys.argv[1])))
    print_violations(verdict)
    for id in sys.argv[2:]:
        print_chain(history, int(id))
    return bool(verdict.violations)


if __name__ == "__main__":
    sys.exit(main())
