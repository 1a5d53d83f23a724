# Overload

## Problem

At 2 to 10 times its capacity, a one-core host had a goodput of 0%: it ran every call, each after its caller had given up. A
light client waited 2 s.

## Design

The endpoint serves sessions round-robin by time, so only heavy callers have a queue. The driver refuses a call when it would
start, not when it arrives, so that a session's refusals share a packet with its next result.

CoDel's rule, a standing delay, was rejected without a trial: a batch of 10,000 calls and a deep pipeline both have one, and
both must complete. The detector instead requires that the queue keeps growing.

`stress overload work_us=200`, single runs except the last row:

| Change, cumulative | Load | Goodput | Recovery |
|---|---|---|---|
| Refuse near the deadline, and after 400 ms once the queue has grown for 2 s | 2x; 10x | 100%; 92% | 0.4 s |
| The same | 10x, 30 s timeouts | 92% | Over 30 s |
| Also refuse calls whose deadline is not known yet | 10x, 30 s timeouts | 99% | 0.5 s |
| The same | 5x, 2,000 clients | 33% and 46% | 0.6 s |
| A refused caller batches its calls for up to 400 ms, not 50; an emptied session stays new | 5x, 2,000 clients | 65% | 0.8 s |
| With an onset only after a wait of 2 s or half of the timeout | 2x | 99% | 0.9 s |
| Onset at once if a growing queue misses deadlines; three runs | 2x; 5x; 10x | 106% (100–108); 100% (100–101); 97% (95–104) | 0.4 to 0.5 s |

Goodput can exceed 100% because the calibration has one call in flight for each client, and the machine's speed drifts. The
light client's p99 is 1.6 to 1.7 ms.

## Wrong guesses

- Ending the overload when arrivals stop left 400 ms of arrivals, at 10x four seconds of work. It now ends when an interval
  has no refusal.
- Two seconds of growth seemed enough evidence. A shard on a starved machine then refused calls that had waited 0.8 s of 15.
- A refusal seemed to need no more than a failure frame. With refusals, the random fault test found gifts that ran behind a
  call with an unknown outcome. A refusal is now a dropped call, which fails those gifts.
- The kernel's timestamp is no safe base for a call's deadline. It is wall-clock time, and a datagram that fills a gap releases
  calls that arrived later.

## What remains

With thousands of slow callers each call has its own datagram and acknowledgement, which took half of the host's time before
callers batched. With 1,000 and 2,000 clients, the light client's p99 was 11 to 105 ms.

## A whole machine past the knee

`workloads/fleet/overload.toml` with 642 processes on four cores, 16,000 calls/s, and steps of up to 16 times that for 35 s. The
target was that failures stop within 3 s of the load falling. It is missed.

| Variant | Goodput, thousand calls/s | Failed calls from 13 s after the fall | Runs |
|---|---|---|---|
| aea54ba | 31.0 | 47% | 1 |
| Plain sockets | | 35%, and every job | 1 |
| The harness alone, which takes 1.4 of the cores on average | | None | 1 |
| Before the following changes | 26.1 (25.9–26.8) | 49% (45–49) | 3 |
| A refused caller refuses the awaited calls that it has held (0127f2a) | 28.4 (26.7–29.8) | 39% (37–44) | 3 |
| The same on another machine | 25.6 (25.2–26.5) | 50% (48–57) | 3 |
| There, a socket that never drains also counts as overload | 24.5 (23.7–27.9) | 55% (48–58) | 3 |
| There, hosts refuse any call that has waited 400 ms | 21.2 | 56% | 1 |
| A refused caller refuses new calls synchronously, with the socket rule | 32.5 | 22% | 1 |

No variant was kept. Refusing held calls was removed in 709b012: one call that missed its own short deadline made a healthy
caller refuse its others. Synchronous refusals would also hit detached and dropped calls, and break their references.

The workers take three of the four cores, and their timers are up to 17 s late. When all 600 are runnable, a scheduler or a hot
shard gets 1% of a core, so a host can neither serve nor refuse. The schedulers' late assignments then start jobs whose calls
were drawn for the highest step, so the offered load does not fall when the step ends.
