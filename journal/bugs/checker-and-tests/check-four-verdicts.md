# `tercet-check` passed three wrong histories, and failed a right one

**Found by** a model that tested the operator's tools as the manual describes them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A call 60 s after the confirmation of a gift of 1 s passed. | A lifetime counted from the first call under it. | With a shared clock, it counts from the confirmation. | `grant_must_hold_along_a_chain` |
| A host's reply `null` matched any result. | `null` decoded as an omitted digest. | It is a value, unless the call is streaming. | `exit_status_reflects_the_verdict` |
| `--max-gift-delay-ms` was ignored without `--shared-clock`, as in the manual's procedure for a fleet. | The rule compares the times of two nodes. | The command refuses that combination. | `bound_on_a_gifts_delay_needs_a_shared_clock` |
| With `--missing-histories`, a call that ran in an absent start of a persistent host was `ResultWithoutRun`. | The option changed only the final verdict. | Such a host may have further starts, except between two runs of one start. | `absent_start_may_have_run_a_call` |

All four tests failed before the fix. No stored format changes.

**Limit.** A summary has no time for `give`, so a lazy gift that is first redeemed after its lifetime still passes.
