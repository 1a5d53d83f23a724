# The reserved results of paused callers stop healthy ones

**Found by** a model, as the remainder of [the same bug for dead callers](reserved-results-of-dead-callers.md) (K197).

**Symptom.** Twenty paused callers had results of 900 KiB on a host of 32 MiB. A healthy caller's `reserve_result` waited until its call timed out.

**Cause.** A reserved result was kept for as long as its caller's port was open. Unlike arguments, it cannot be requested again, so the host must lose it or block.

**Fix.** A caller that has been silent for 3.75 s loses its newest reserved result if a lighter session has lacked room for 1 s. A suspect caller leaves the pool's
queue, and reserves only what it may retain, unless a gift or a detached call depends on it. The host pings a caller whose reservation waits.

| Version, on real sockets | Paused callers | The healthy caller's five calls | Lost results |
|---|---|---|---|
| Before | 20, with three calls each | Time out after 30 s | |
| Suspect callers yield | The same | 2.7 s | 10 or more |
| Waiting callers are pinged | 120, with one call each | 3.2 to 3.5 s | 32 or more |
| Callers yield 1.25 s after suspicion | The same | 4.4 to 4.7 s | 1, in four runs |

The times include the test's setup. The two middle versions discarded results for callers that were paused too, but not yet suspect.

**Tests.** `reserved_results_of_paused_callers_do_not_block_another_caller`, `discard_only_the_reserved_results_whose_memory_a_healthy_caller_needs`,
`reserve_scarce_memory_for_a_suspect_caller_only_if_it_has_a_detached_call`.
