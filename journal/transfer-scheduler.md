# The transfer scheduler

## Problem

Each session had its own window or connection, and nothing limited their sum. Behind a 500 Mbit/s link with a 20 ms queue and a
2.6 ms round trip, 5,000 downloads of 100 KB took 13.9 s where the link needs 8, and the loss opened over 4,000 connections.

## Decision

The stream layer asks a node-wide scheduler before it writes bytes or grants credit. Credit frames are already reliable, so grants
need no new recovery, one rate covers UDP and TCP, and a queued transfer has no backlog that would dial.

Medians and ranges of three runs of that case, on a shared machine. Without transfers, one run had a first-call p99 of 4.9 ms and a
residents' p99 of 3.7 ms. The median of an ideal shortest-first schedule is 3.5 s. No run dropped over 0.5% or opened a connection.

| | Total | Median job | First call's p99 | Residents' p99 |
|---|---|---|---|---|
| Downloads | 9.0 s | 4.00 s (4.00 to 4.02) | 14.8 ms (11.5 to 15.4) | 10.3 ms (9.3 to 10.6) |
| Uploads | 9.0 s (9.0 to 9.1) | 4.03 s (4.03 to 4.16) | 14.9 ms (14.4 to 15.6) | 10.6 ms (10.4 to 10.6) |

## Steps

All figures below are single runs, at loads of 30 to 130 on 32 cores.

| Change | Effect by itself |
|---|---|
| A limit on bytes in flight, from delay and loss | 9.3 s, median 4.9 s, first call's p99 24 ms. It collapsed while its rate counted written instead of acknowledged bytes. With a 1 ms queue, goodput was 43%. |
| A rate instead, and known lengths first | 9.7 s, 24 ms. While handshakes held the CPU, granted bytes accumulated and left as one burst. |
| The rate, and at most 1.5 round trips in flight | First call's p99 14 ms, no drop |
| Cutting the rate by the loss rate | 14% goodput with a 1 ms queue: reports of one loss arrive for many round trips |
| Falling back to the recent throughput instead | 73 to 81% |
| One grant a millisecond while handshakes wait | Replies of 30 KB: first call's p99 from 66-322 ms to 12-17 ms, and the total from 1.6 to 1.9 s |
| Deferring calls with large results, with the previous step | On 17 virtual machines: first result's p99 from 3,670 to 166 ms, and 518 to 53 MiB. The handler had built every result at once. |
| A proportional term that leaves no trace in the rate | Beside twelve busy loops on two cores, 200 MiB took 13 s instead of 44. Each preemption had cut the rate by more than the next rounds restored. |
| Charges that expire after 10 ms instead of 25 | 100 paused peers cost 1,500 others 2.85 s instead of 3.03 (2.66 is the link's limit) |

Beside ten TCP flows, the transfers got 43% (downloads) and 50% (uploads) of the link's goodput.

## What failed

- **Fixed thresholds for streams of unknown length.** Equal streams just above one all ended last: the median of 200 streams of 32 MiB was at
  89% of the total. Ranks from recent lengths gave about 60%.
- **Removing the driver's bulk gates.** With 200 downloads on three threads, a small call's median went from 0.5 to 6.2 ms, and with 2,000 the
  host's peak from 55 to 570 MiB. They stay, and their waiters tell the scheduler that the CPU is the bottleneck.
- **TCP from the first byte for every long transfer.** Loss on TCP is invisible, so a 1 ms queue dropped 21%. It now needs grants of 32 KiB.
- **Round trips of peers on the same host as a signal.** They measure only the CPU scheduler, and made tests on loaded cores much slower.
- **Deferring a method whose latest results were large.** Small calls of the same method then waited too. One small result now exempts it.
- **Halving the target delay after a loss** did not help queues of 5 ms, and starved one direction when both were busy.

## Delay that the node does not cause

The stampede cases hid a regression. At ordinary peak on 112 machines, where twelve shards share a tunnel, calls with replies of 8 to
66 KiB waited for up to 31 s in two of six runs. The rate fell whenever a neighbor caused delay, but rose only while transfers waited
and the delay was under 1 ms, so it sank toward its minimum. Each row has one 30 s run on each of two fleets; 0.1.0 has an artifact p99 of 380 ms.

| Controller | Artifact p99, ms | Its p99.9, s | Slowest call, s |
|---|---|---|---|
| As above | 696, 1,278 | 5.9, 22.8 | 7.7, failed |
| The rate is learned only in rounds in which a transfer waited | 397, 459 | 1.3, 2.9 | 0.33, 7.7 |
| Also, the target delay grows below 10 MB/s (chosen) | 410, 393 | 1.8, 1.4 | 0.32, 0.46 |
| The same below 30 MB/s | 397, 393 | 1.3, 1.6 | 0.35, 0.50 |

The last row gains nothing more, and would keep 12 ms of queue on a 100 Mbit/s link. Those runs also showed that a medium reply that had
become a transfer suspended `call_timeout`. Now only streams and payloads above 66 KiB do.

## Open

- Queues of 1 to 5 ms give 1.2 to 1.8 times the link's time, with up to 25% dropped at 100 Mbit/s. Grants leave as bursts, and a
  session repairs one gap in a round trip.
- Both directions follow the same round trip. If both are full, the total is 1.25 to 1.35 times the link's time.
- With uneven sizes the median was 107 ms where the ideal is 10 ms; slow start and the dial take several round trips.
- The token bucket still chooses the path.
