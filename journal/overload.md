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
