# The driver's heuristics, switched off

**Conclusion.** Prefetching earned 2% and is gone; polling, extra reads and timer rearming earn their place.

A temporary switch disabled one at a time. Eight variants ran at once on an otherwise idle machine, on four cores each, and changed
cores between runs. Figures are medians and ranges of three runs unless stated.

| Heuristic | Benchmark | With | Without | Decision |
|---|---|---|---|---|
| Prefetching a batch's sessions | `fan_in`, host µs a call, 36 runs | 12.9 (9.2–14.5) | 13.1 (9.8–15.5) | Removed; 709b012 has it |
| Polling between close packets | `latency`, p50, µs | 27 (27–33) | 156 (150–174) | Kept |
| Eight reads while calls wait | 1,000 callers at five times the capacity: a light client's p99, ms | 108 (89–132) | 1,134 (956–1,344) | Kept |
| Rearming a timer that would fire early | A fifth of `peak`: thousand context switches | 394 (392–394) | 441 (440–443) | Kept |
| Sends on offload threads | `wide`, p99, ms, two runs | 29, 32 | 36, 36 | Kept |
| Yielding to woken tasks | See [handler-scheduling](handler-scheduling.md) | | | Kept |
| `THREAD_SHARE` | `pipelined`, host µs a call | 1.6 (1.4–1.8) | 1.8 (1.2–1.8) | Open |
| Spare ephemeral keys | `stampede`, host µs a peer | 135 (132–139) | 141 (133–145) | Open |

The last three changed none of `fan_in`, `pipelined`, `latency`, `stampede` and `handoff` beyond the noise. But those lack the cases
that they are for: a first call from a spawned task, a host with thousands of runnable tasks, and a small burst of handshakes
after a quiet period. The two open ones still need such a benchmark.

Polling is bimodal under load: in 4 of 21 runs with it, the p50 was 88 to 168 µs.

## A lone call

Its profile is system calls, tokio and clock reads; no function of the library reaches 2%. Its locks are not contended, and merging some
[gained nothing](cold-wake-ups.md).
