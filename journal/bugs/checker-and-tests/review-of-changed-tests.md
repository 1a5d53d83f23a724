# Review of the tests that were changed to remove flakiness

A model that did not write them read every change to an existing test from 0cace30c to 5fc6d769. The reasons for most are in
[the applications' entry](flaky-application-tests.md) and [that of CI](../../decisions/testing/ci-phases.md). No change hides lost data or a wrong answer, as far as reading shows.

## A delay appears in its phase, and in no other

The grid's `breakdown` tests bounded every other phase, and now bound one. Deterministic tests show the whole property for three steps of the path.

| Step | Test |
|---|---|
| A delay becomes the library's `Timings` | `cluster/timings.rs` of the simulator: 2 s in each of the nine phases, and under 50 ms in all others together. For `Admission` on a full link it requires only 75%. |
| `Timings` become the grid's phases | `library_delay_appears_in_its_phase_and_in_no_other`, which this review added |
| Records become the report | `delay_appears_in_its_phase_and_in_no_other`: 11 phases of a job, on one machine and on a fleet |

Only the looser tests on real processes cover the times that the grid takes itself (`lateness`, `preparation`, `delivery`), and its selection of an artifact's phases.

## Tests that lost strictness

None of these was restored: each needs a bound on real time, or rejected a result that the guarantees allow.

| Test | No longer checked | What remains |
|---|---|---|
| The grid's three `breakdown` tests of a delay | All other phases but one, and the phase of the slowest job | The tests above, and `slowest_jobs_name_their_phase_and_their_node_or_machine` |
| `fleet_passes_only_with_the_output_of_every_machine`, `run_list_is_queued_packed_and_merged…` | The verdict `pass`; a run may be void for lateness | Every other reason fails them. The first now also checks why a partial merge is void. |
| The grid's `traffic` and `launch` | Handoffs within 3 s in `traffic` (now 15 or 60 s), short deadlines of calls, and 50 residents beside a stampede, also in `links` | CI's workloads have limits on time. |
| `misbehaving_workers_gain_no_reference_and_pin_no_object` | Reclamation within 20 s; now 80 s | The same multiple of `certificate_ttl` |
| `restore_in_place_is_a_miss_although_a_shard_was_down…` | A miss; the newer record is accepted too | The replaced record fails it. |
| `record_that_a_lookup_has_returned_outlasts_its_only_shard` | That the first lookup finds an unconfirmed record | A record that was returned once must stay. |
| `test_trusted_giver_admits_its_recipient` | `NotExecutedError` for a call through a refused gift | The handoff's error |
| `idle_session_with_one_reference_takes_at_most_3_kib` | Random keys, and the size after 2 s; now 3 s | The limit of 3,072 bytes |
| `silent_host_is_suspect_in_time_on_a_long_round_trip` | Deleted: suspicion within 2.6 s on real sockets | `host_on_a_long_round_trip_is_suspect_only_after…` requires 2.51 s on simulated time. |
| The tests of planned restarts | A state directory on a disk | The other persistence tests, and the simulated disk |
| The simulator's `assert_bounded_stall` | [Two more events restart its bound](stall-bound-and-queued-streams.md) | Events at unrelated nodes no longer do. |
| `check_survival` of the fault check | Every `OutcomeUnknown(BrokenReference(_))`, although K392 explains only `Session(Restarted)` | The reference's state, and calls that were not executed. This one could be narrowed without a time bound, but needs new runs of the check. |

Two more tests were deleted with the mechanisms that 7b2d848c reverted.
