# Which heuristics of the link earn their place

**Conclusion.** Of 33 mechanisms of the link that were switched off, three earned nothing and are removed.

Each of 33 mechanisms was switched off alone. Nine failed no unit test. Those, and the ones whose test only restated the
mechanism, were then measured. Figures are medians and ranges of three runs on a shared machine.

The grid is `smoke.toml` without its fault, with 100 workers, 20 shards and 30,000 handoffs a minute, seeds 1 to 3.

| Mechanism | Measure | On | Off | Decision |
|---|---|---|---|---|
| No wait for a delayed acknowledgement after a loss (`lossy_until`) | Grid with 1% loss: call p99, ms | 8.8 (7.0–9.5) | 27.6 (25.1–27.6) | Kept; it costs 8% more context switches under loss |
| Restart of the round-trip estimate | The same: job p99, ms | 25.9 (25.6–27.1) | 34.8 (27.1–36.4) | Kept |
| Aligned renewals | 20,000 idle sessions: host's CPU seconds in 17 s | 2.0 (1.8–2.0) | 3.4 (3.3–3.7) | Kept |
| Replacing a timer that is far too early | Grid: thousands of context switches | 47.9 (46.1–49.1) | 60.4 (58.9–61.4) | Kept |
| `prioritize` | Grid: job p50, ms | 1.20 (0.89–2.14) | 1.31 (1.15–2.72) | Kept: better with each seed, but within the noise |
| Prefetching a batch's sessions | 5,000 sessions, 10,000 calls a second: host's CPU, % | 48 (45–50) | 50 (50–51) | Kept; see also [call-cost](../scheduling/call-cost.md) |
| The initiator redials first | Failures in 8,000 simulator seeds | 0 | 2 | Kept. Later, 30,000 seeds had no `MaskedFaults` failure without it, so it may no longer be needed. |
| Cancelling a probe before its second SYN | Connections after a cut | 78 (0–829) | 277 (109–425) | Kept; see [silence](silence.md) |
| Comparing both paths before a move | Sessions that moved after a cut | 431 (0–1,588) | 615 (0–1,604) | Kept, with a longer timeout |
| Doubling the stall timeout | Failures in 8,000 seeds | 0 | 0 | Removed in 299c0d3; reports of progress replace it |
| An initiator's repeated dial for a download | Failures in 8,000 seeds | 0 | 0 | Removed in 299c0d3; the responder grants again anyway |
| Aligned deferred acknowledgements | Grid: thousands of context switches | 47.9 (46.1–49.1) | 46.7 (46.5–49.2) | Removed in f1869e3 |

The earlier pacing of fallback dials is replaced by the probe budget. `scripts/check-mutations` names a test for each mechanism that
stays, except prefetching, which changes no behavior.

The link's durations now derive from four base values and the lease, in `timers.rs`. The values are those from before, except
that the keep-alive interval follows the session count that the probes use.

Handshakes now share those values, and one jitter, backoff and rate limiter, which removed 12 duration constants. The aim of 700 fewer lines in
the two modules was missed: each remaining mechanism has a test that fails without it. The largest candidate is the job that opens a response, about 70 lines.
It was kept without a new measurement, because [offloading](../scheduling/offload.md) halves a wide job's time.
