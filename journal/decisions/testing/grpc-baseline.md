# A gRPC baseline, and an equal harness

**Conclusion.** All systems run under one harness.

## Problem

The plain-socket run sent zeros, merged each burst into one request, and had no digests, history or service time. Part of
Tercet's gap to it was therefore the harness. There was also no run on what a user would deploy otherwise.

## Choices

One baseline node runs on any `System`, with the Tercet node's own driver, history, objects and scoring. Making the Tercet
node itself generic was rejected: most of it is faults, reissue and onward gifts, which no baseline has.

Each doubt was decided for gRPC: no `Channel` task, postcard messages, a MAC instead of a signature, schedulers that never
evict, and objects that their first call creates, so that the scheduler's calls take one round trip instead of two. The
scheduler does await them, because nothing else orders them before the worker's.

## Measurements

`peak` with 400 workers, 27 shards and 2 schedulers at its rates for each worker, for 15 s on seven cores of one shared
machine. Medians and ranges of three alternating runs, each with 282 jobs outside bursts.

| System | Job p50, ms | Job p99, ms | Cores |
|---|---|---|---|
| The harness alone | 0.42 (0.42 to 0.47) | 0.88 (0.82 to 1.07) | 0.24 (0.22 to 0.27) |
| Plain sockets | 0.52 (0.38 to 0.59) | 1.34 (0.98 to 1.42) | 0.94 (0.74 to 1.07) |
| Tercet | 1.52 (1.38 to 1.58) | 4.8 (4.6 to 5.3) | 1.23 (1.07 to 1.28) |
| gRPC | 3.1 (2.5 to 3.1) | 16.1 (14.1 to 17.4) | 2.01 (1.72 to 2.06) |

The harness is a fifth of Tercet's cores. Plain sockets now send a datagram for each call, so they are a floor for latency,
but not for the CPU time of bursts.
