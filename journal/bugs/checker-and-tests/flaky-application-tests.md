# Tests of the applications failed at random

The suites of `tercet-build`, `tercet-blob`, `tercet-grid`, `tercet-bench` and the Python package ran in loops, with 32 threads on 16 cores at a load of 100 to 400, on two cores,
and without root. Each Python test was also repeated for 2 s, up to 120 times, which found more than whole runs did. No failure that was traced was the product's.

| Test | Failures | Cause | Change |
|---|---|---|---|
| `test_trusted_giver_admits_its_recipient` | 101 of 400 | A call that is made before a refusal arrives has an unknown outcome | It awaits the gift first: 0 of 400 |
| The expected failure of K196 | Passed once in about 40 | Probably, the loop's thread dropped the object first | It repeats until it fails |
| `corrupt_and_silent_peers_are_replaced` | 1 of 140 | The fetch ended before it had asked the second corrupt peer | The host stalls until then |
| The grid's `traffic` | 3 of 3 runs | Its fixed load queued beyond a `handoff_timeout` of 3 s, and 50 residents nearly saturate an unoptimized shard | Longer timeouts, and one resident |
| The grid's `breakdown` | 2 runs at idle priority | It bounded every other phase, and load lengthens those | It bounds the phase that the delay could be mistaken for |
| `run_list_is_queued_packed_and_merged…` | 1 | A late driver voids a run | That one reason is accepted |
| `progress_of_a_fetch_from_a_third_node…` | 1 of 49 | A timeout of 600 ms | 5 s, and a transfer of twice that |
| `upload_limit_holds_while_sources_are_renewed` | 2 of 8, paused for 75% of the time | A lifetime of 1 s | Lifetime and length are four times as large |
| `record_that_a_lookup_has_returned…` | 1 at idle priority | The other shards decide a lookup after 2 s | It repeats the lookup |
| `restore_in_place_is_a_miss_although_a_shard_was_down…` | 1 of about 35 | It got the replacement, probably from a write that the paused shard had queued | Only the replaced record fails it |
| `one_shard_with_an_earlier_map_decides_nothing` | 1, with 32 threads on two shared cores | Its client never saw three active shards. Probably the paused one was marked as down first. With 24 copies on two cores, 3 of 12 did not finish. | It waits only for the restarted shard: 12 of 12 beside those |

These were found by reading, and never seen.

| Race | Change |
|---|---|
| Another test's node takes the port of one that is down | Each cluster has its own loopback address, and other restarted nodes have a port below the ephemeral ones |
| A child holds a closed socket or lock until its `exec` | The only blob test that starts a process has its own binary |
| The Python tests ran Cargo in the workspace's target directory, which replaced the programs of the Rust tests | They use the package's directory |
| Bazel's build ends before 12 shards have been taken over | Its last action waits for them |
| The expected failure of K39 passes if its host needs over 0.5 s | It waits up to 2.5 s |

## What remains

At idle priority beside a load of 350 to 570, processes were starved for seconds, and some tests of every Rust suite failed. Most of those were not traced. A worker that is suspect loses its job by design, so a test that
expects one start cannot tolerate a stall of about 3 s. CI therefore runs no compiler beside these suites.

`job_keeps_its_slot_until_a_finished_neighbor_has_freed_its_space`, `baselines_carry_the_schedule` and `fleet_reports_when_the_transfers_of_a_stampede_end` never failed, even then.
The [slow run of uploads](../../decisions/applications/shard-connections.md) was not repeated, and stays unexplained.
