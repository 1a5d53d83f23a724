"""Runs scenarios and checks their histories. Exits with 1 after a violation."""

import argparse
import collections
import concurrent.futures
import random
import shutil
import sys
import tempfile
from pathlib import Path

from check import check_events, print_violations, read_run
from cluster import DEFAULT_TIMEOUTS, NETWORK_FAULTS, SHORT_TIMEOUTS, STATE_FAULTS, TAKEOVER_FAULTS, Cluster, Scenario
from planted import find_missed_rules

# A program that makes no mistake: no refusal, timeout, cancellation or panic.
PLAIN_MIX = dict(
    steps_per_second=40, burst=6, reference_calls=24, max_tasks=1500, pool_size=30, connects_per_second=3,
    use_at_once=0.5, ready=0.5, keep=0.4, gift=0.25, result_gift=0.1, new=0.1, new_result=0.4, call_before_gift=0.3,
    open=0.15, pipeline=0.7, lazy=0.2, certificate=0.05, large=0.03, large_bytes=3e5, stream=0.03, messages=0.01,
    stream_bytes=7e5, slow_stream=0.1, drop_stream=0.1, sleep=0.15, sleep_us=1e5, detach=0.15, late_poll=0.1,
    writable=0.1, watch=0.1, field=0.1, grant=0.06, revocable=0.1, min_revoke_us=1e2, revoke_us=1e7,
    delayed_certificate=0.3,
    give_root=0.2, repeat_calls=0.1, use_long_lived=0.3, keep_long_lived=0.05,
    persistent=0.8, slow_load=0.1, blob=0.01, blob_bytes=2e6, revocable_blob=0.2,
)  # fmt: skip
FULL_MIX = dict(
    PLAIN_MIX, abandon=0.1, timeout=0.08, refuse=0.02, panic=0.01, none=0.05, nested=0.2, source_error=0.1,
    second_redemption=0.2, late_certificate=0.05, extreme=0.01, metadata=0.02, wide=0.002, wide_count=100,
    many_streams=0.001, block=0.0005, min_block_us=100, block_us=4e5, sleep_us=6e5,
)  # fmt: skip
# Many revocations, on references that last.
REVOKING_MIX = dict(
    PLAIN_MIX,
    revocable=0.3,
    min_revoke_us=3e5,
    give_root=0.6,
    repeat_calls=0.4,
    detach=0.03,
    keep_long_lived=0.15,
    persistent=1.0,
    second_redemption=0.5,
    certificate=0.2,
)

CRASH_FAULTS = ["kill", "kill", "shutdown", "restart", "pause", *TAKEOVER_FAULTS]
ALL_FAULTS = [*CRASH_FAULTS, "drain", "evict", "change_release", "change_release", *STATE_FAULTS, *NETWORK_FAULTS]

SCENARIOS = {
    "healthy": Scenario([], FULL_MIX, DEFAULT_TIMEOUTS, seconds=20, previous_nodes=(2, 3)),
    "takeovers": Scenario(["takeover"], dict(PLAIN_MIX, slow_stream=0.0), DEFAULT_TIMEOUTS, faulty_nodes=(0, 1)),
    "planned": Scenario(["takeover", "restart"], FULL_MIX, DEFAULT_TIMEOUTS, previous_nodes=(5,)),
    "crashes": Scenario(CRASH_FAULTS, PLAIN_MIX, DEFAULT_TIMEOUTS, previous_nodes=(5,)),
    "partitions": Scenario(CRASH_FAULTS + NETWORK_FAULTS, FULL_MIX, DEFAULT_TIMEOUTS, max_fault_seconds=6),
    "leases": Scenario(CRASH_FAULTS + NETWORK_FAULTS, FULL_MIX, SHORT_TIMEOUTS, max_fault_seconds=14),
    "revocations": Scenario(
        ["cut_and_kill", "cut_and_kill", "takeover", "evict", "cut"],
        REVOKING_MIX,
        DEFAULT_TIMEOUTS,
        max_fault_seconds=8,
        fault_interval_seconds=1,
    ),
    "backups": Scenario(
        [*STATE_FAULTS, "overwritten_state", "overwritten_state"], REVOKING_MIX, DEFAULT_TIMEOUTS, max_fault_seconds=8
    ),
    "releases": Scenario(
        ["change_release", "change_release", "takeover", "cut"],
        REVOKING_MIX,
        DEFAULT_TIMEOUTS,
        previous_nodes=(0, 2, 3),
        max_fault_seconds=1,
    ),
    "rapid": Scenario(
        [
            "takeover",
            "takeover",
            "restart",
            "kill_successor",
            "kill_predecessor",
            "cut",
            "delay",
            "replay",
            "loss",
            "udp",
        ],
        dict(FULL_MIX, steps_per_second=25, persistent=1.0, give_root=0.5, repeat_calls=0.2, certificate=0.15),
        DEFAULT_TIMEOUTS,
        faulty_nodes=(0, 1),
        fault_interval_seconds=0.25,
        max_fault_seconds=1.5,
    ),
    "everything": Scenario(ALL_FAULTS, FULL_MIX, SHORT_TIMEOUTS, previous_nodes=(3, 4), max_fault_seconds=5),
}

# It has a case for each rule.
PLANTED_SCENARIO = Scenario(
    ["takeover"],
    dict(
        FULL_MIX,
        steps_per_second=25,
        grant=0.2,
        revocable=0.2,
        certificate=0.3,
        late_certificate=0.3,
        stream=0.1,
        blob=0.05,
        block=0,
    ),
    SHORT_TIMEOUTS,
    seconds=12,
    node_count=3,
    faulty_nodes=(0,),
)


def run_scenario(binary_directory: Path, name: str, seed: int) -> tuple[collections.Counter[str], int]:
    """Returns the counts of cases, and that of violations. It keeps the directory of a run that has one."""
    directory = Path(tempfile.mkdtemp(prefix=f"{name}-{seed}-", dir=binary_directory))
    Cluster(binary_directory, directory, SCENARIOS[name], seed).run_scenario()
    history, verdict = check_events(*read_run(directory))
    violation_count = sum(map(len, verdict.violations.values()))
    counts = verdict.case_counts + collections.Counter(f"fault: {fault['kind']}" for fault in history.faults)
    counts["calls on restored references"] = sum(
        call.host != reference.started[0].host
        for reference in history.references.values()
        for call in reference.started or []
    )
    print(
        f"{directory.name}: {len(history.calls)} calls, {len(history.faults)} faults, {violation_count} violations",
        flush=True,
    )
    print_violations(verdict)
    if not violation_count:
        shutil.rmtree(directory)
    return counts, violation_count


def run_planted_violations(binary_directory: Path, seed: int) -> list[str]:
    """Returns the rules that miss a violation which is planted in a recorded history."""
    with tempfile.TemporaryDirectory(dir=binary_directory) as name:
        Cluster(binary_directory, Path(name), PLANTED_SCENARIO, seed).run_scenario()
        return find_missed_rules(*read_run(Path(name)))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("names", nargs="*", default=list(SCENARIOS), metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument(
        "--seed", type=int, default=random.randrange(1 << 20), help="selects the faults; default: random"
    )
    parser.add_argument("--repeats", type=int, default=1, help="runs of each scenario, with consecutive seeds")
    parser.add_argument("--jobs", type=int, default=3, help="concurrent runs")
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.repeats)
    with concurrent.futures.ProcessPoolExecutor(arguments.jobs) as executor:
        planted_run = executor.submit(run_planted_violations, arguments.binary_directory, arguments.seed)
        runs = [
            executor.submit(run_scenario, arguments.binary_directory, name, seed)
            for seed in seeds
            for name in arguments.names
        ]
        counts, violation_counts = zip(*(run.result() for run in runs), strict=True)
    for rule, count in sorted(sum(counts, collections.Counter()).items()):
        print(f"{count:10} {rule}")
    print(f"{sum(violation_counts)} violations in {len(runs)} runs")
    print(f"rules that missed their planted violation: {planted_run.result()}")
    return any(violation_counts) or bool(planted_run.result())


if __name__ == "__main__":
    sys.exit(main())
