# The transfer scheduler

## Problem

Each session had its own window or connection, and nothing limited their sum. Behind a 500 Mbit/s link with a 20 ms queue and a
2.6 ms round trip, a stampede of downloads lost a third of its packets, and the loss opened a connection to nearly every peer.

## Decision

The stream layer asks a node-wide scheduler before it writes bytes or grants credit. Credit frames are already reliable, so grants
need no new recovery, one limit covers UDP and TCP, and a queued transfer has no backlog that would dial. A limit on bytes in flight
was preferred to a rate, because acknowledgements clock it and the runtime's timers have a granularity of 1 ms.

Single runs on a shared machine (load 12 to 15 on 32 cores), with 1,500 downloads of 100 KB that start within 1 s:

| | Total | Dropped | First call's p99 | Residents' p99 | Connections |
|---|---|---|---|---|---|
| 20 ms queue, before | 3.8 s | 33% | 1,397 ms | 588 ms | 1,303 |
| 20 ms queue, after | 2.7 s | 0% | 9 ms | 8 ms | 0 |
| 1 ms queue, before | 3.5 s | 41% | 1,345 ms | 959 ms | 1,213 |
| 1 ms queue, after | 5.6 s | 5% | 6 ms | 7 ms | 0 |

## Attempts

- Delay as the only signal cannot detect a queue shorter than its target: with a 1 ms queue, 51% of the packets were dropped.
- Adding loss reduced that to 4%, but goodput fell from 59% to 28%. Limiting each session to an eighth of the bytes in flight
  raised it to 43%, probably because the first session held grants that its congestion window could not send.
- On loopback no delay stops the limit's growth: it reached 256 MiB and 279 connections. It now has a ceiling that follows the throughput.
- With a floor at half of the peak rate, 100 clients beside ten TCP flows got 17% of the link. With three quarters, and smaller grants, they got 26%.
- 500 uploads of 8 MiB on loopback had a median of 3.7 s. The ceiling and grants that grow with the rate together reduced it to
  1.4 and 1.8 s. It was 1.0 s without the scheduler.
- 5,000 downloads of 100 KB collapsed (55% dropped, 4,200 connections) while the peak rate counted written bytes and the ceiling was
  at least 16 MiB. The rate now counts acknowledged bytes, and the ceiling starts at 2 MiB.

## Open

- Packets are not paced, so a queue of 1 ms still costs throughput.
- Priority uses only the bytes transferred, even where the length is known.
- A payload gets all of its memory with its first grant, so a queued one can hold a buffer.
- Loss on TCP is invisible to the limit. The slot queues and the datagram token bucket remain.
