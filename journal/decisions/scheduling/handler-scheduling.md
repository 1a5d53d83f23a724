# Where handlers run

**Conclusion.** Handlers on the driver's task. Replaced by blocked-handlers and service-order.

**Replaced** by [blocked-handlers](blocked-handlers.md), whose watchdog replaces a blocked driver, and by the fixed order of work in [service-order](service-order.md).

## Problem

The usual design spawns a task for each request. Here a reference's next call starts only when the previous one has
finished, so a task for each call adds two task switches to every call of a pipelined burst. The driver also sends a
received reference's handshake at once, and a call that is made a moment later costs a whole extra round trip.

## Method

A temporary two-process program over loopback, release build, unpinned, on a shared 32-core machine with a load average
above 400. Variants alternated, three runs each. Only large differences mean anything.

- **Pipelined:** host CPU for a 64-byte echo, 64 calls in flight on one reference, current-thread runtime.
- **First message:** of 20 handoffs through a proxy with a 20 ms round trip, those that finished in under 35 ms. The
  first call is made by the handler / by a task that it spawns / by a task that this task spawns.
- **Compute:** calls/s for a handler that spins for 200 us, on 64 references and 4 worker threads.

## Options

| Variant | Pipelined, us | First message, 1 thread | First message, 4 threads | Compute |
|---|---|---|---|---|
| A task for each request | 8.70, 8.80, 10.13 | 20 / 20 / 0 | 4 / 1 / 0 | |
| Chosen, without the yield | 1.20, 1.57, 1.80 | 20 / 0 / 0 | 20 / 18 / 20 | |
| Chosen, without offloading | | | | 4,578, 4,585, 4,635 |
| **Chosen** | 1.36, 1.66, 1.67 | 20 / 20 / 20 | 20 / 20 / 20 | 7,485, 11,436, 15,377 |

The first row reuses the offloading path for every request and was not tuned. The chosen design has three parts:

1. The driver polls each handler once, and spawns a task only if it waits.
2. After delivering references, the driver lets the run queue pass twice before it sends.
3. On a multi-threaded runtime, an object whose last first poll took over 25 us runs its next call on another task.
   (It now uses a moving average; see [multi-core-host.md](multi-core-host.md).)

The cost is that a handler that blocks its thread before its first await also blocks the node's UDP socket.

## Wrong guess: a polled request has started

The endpoint confirms a revocation when its event queue is empty, on the assumption that each polled request has
started. The driver polls in batches and offloads some requests, so a handler could start after `revoke` had returned.
A test with an argument that takes 300 ms to decode showed it. The driver now asks `is_confirming_revocation`, and polls
no further event until those handlers have started.

## Telemetry that is off

A local call, both sides, best batch of 8,000, five runs: 1,516 to 2,074 ns with the checks for spans, trace context and
histograms, and 1,513 to 1,992 ns with them removed. The two-process test gave 1.13, 1.34 and 1.45 us without them,
which overlaps the chosen row and was too noisy to decide.
