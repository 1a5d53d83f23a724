# The baseline

**Conclusion.** Figures of earlier versions on one machine.

The baseline, c20b736, is the first commit at which the library ran the benchmarks, before any profiling. All
figures are from the machine of [release-0-2](release-0-2.md#one-host), with the host on one core unless stated.

## First figures

Medians of three interleaved runs:

| Scenario | Tercet | Best peer | Floor |
|---|---|---|---|
| Stampede p99, ms | 2.81 | 427 | 2.47 |
| Stampede, µs a peer | 172 | 248 | 129 |
| Fan-in, µs a call | 11.4 | 17.1 | 7.5 |
| Pipelined, µs a call | 1.86 | 1.52 | 0.21 |
| Latency p50, µs | 130 | 124 | 93 |
| Upload, GB/s | 1.63 | 1.36 | 2.25 |

A handoff on a 20 ms path already took 1.5 round trips. Small calls were the worst gap, so they came first:
[call-cost.md](../decisions/scheduling/call-cost.md), then [multi-core-host.md](../decisions/scheduling/multi-core-host.md).

The targets were set from an earlier measurement, on another CPU, in which tarpc cost 38 µs in fan-in and 400 µs a new
peer. Here, and without a task for each request, it costs so much less that the floor itself misses the stampede's CPU target.

## Gain on the main job

The same grid program was built against the baseline's library and the current one. It ran `peak.toml` at half scale
(3,218 processes, 127,500 calls/s, 10 s of warm-up and 40 s scored), alternately. No operation failed in any run.

| Series | Library | `all_ready` p99, ms | Call p99, ms | Cores of shards and workers |
|---|---|---|---|---|
| Quiet | Baseline | 6.40, 6.21, 6.21 | 2.03, 1.94, 1.92 | 10.6, 10.0, 10.2 |
| Quiet | 2e19762 | 6.02, 5.70, 5.89 | 1.82, 1.73, 1.73 | 8.3, 7.9, 8.0 |
| Contended | Baseline | 1,376, 23.6, 6.40 | 5,046, 11.8, 2.02 | 15.0, 12.2, 10.5 |
| Contended | e67c72a | 15.2, 9.60, 6.08 | 7.55, 4.16, 1.82 | 11.5, 9.6, 8.6 |

The gain is 5% in p99 and 22% in CPU time, and both versions miss the workload's limit of about 5.2 ms. In the contended
series, the vCPUs waited for the hypervisor for 648, 386, 244, 91, 13 and 0.4 s in the order of the runs. The baseline
always ran first, so the large differences there prove nothing.

## Gain in the benchmarks

Median and range of 6 or 12 alternating runs:

| Scenario | Baseline | e6f0cd6 |
|---|---|---|
| Pipelined, µs a call | 1.26 (1.17–1.91) | 0.98 (0.89–1.42) |
| Fan-in, µs a call | 10.4 (9.79–13.8) | 8.98 (7.69–12.4) |
| Latency p50, µs | 143 (122–172) | 132 (121–150) |
| Stampede p99, ms | 2.71 (2.61–7.34) | 2.64 (2.58–3.90) |
| Upload, GB/s | 1.94 (1.70–2.03) | 1.87 (1.35–2.18) |
| Instant stampede on 8 cores, p99, ms | 924 (845–1,000) | 340 (325–380) |
| Residents during an instant stampede, p99, ms | 56 (25–79) | 2.48 (2.02–2.73) |

## Measuring delay

The kernel had no `netem`, and a TCP proxy would not delay TCP's handshake, which would hide one of gRPC's round trips.
A TUN device that returns each packet with its addresses exchanged delays everything and needs no checksum update. Its
queue cannot be lengthened inside a user namespace, so it may drop packets in bulk transfers.

## Gain at e52e50d

Three alternating 15 s runs of `peak` at full scale, on a contended machine. The gain includes the grid's own changes.

| | Baseline | e52e50d |
|---|---|---|
| `all_ready` p50, ms | 3.46 (3.33–3.55) | 1.79 (1.74–2.40) |
| `all_ready` p99, ms | 112 (93–221) | 7.8 (7.0–11.5) |
| Call p99, ms | 9.6 (8.5–11.9) | 2.8 (2.8–5.3) |
| Cores of shards and workers | 23.4 | 17.4 |

## Gain at 2d8cc8d

Three alternating full runs on a contended machine (EPYC family 25). The gain includes the grid's own changes. In one baseline run,
0.08% of handoffs failed.

| | Baseline | 2d8cc8d |
|---|---|---|
| `peak`: `all_ready` p50, ms | 4.9, 5.4, 3.0 | 2.1, 2.4, 1.7 |
| `peak`: `all_ready` p99, ms | 5,177, 7,078, 598 | 11.3, 12.3, 5.8 |
| Cores of shards and workers | 25.4, 24.7, 24.4 | 18.7, 19.2, 16.5 |
| `stampede`: first result p99, ms | 406, 145, 401 | 16.6, 15.0, 3.6 |

The baseline overloads that machine in the bursts. In 15 s runs at 95ffc3e, the p99 went from 12.9, 9.2 and 34.8 ms to 5.4, 4.4
and 9.0 ms.
