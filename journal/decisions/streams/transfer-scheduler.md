# The transfer scheduler

**Conclusion.** A node paces its own link, and finishes the shortest transfer first.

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

## A rate from throughput

That fix was not enough: the artifacts' p99.9 was still 11 to 16 s in two of three fleet runs. Any controller that integrates delay sinks
under delay that it does not cause. It was replaced, and the sections above describe its predecessor.

- Measured throughput sets the capacity, as in BBR. Delay and loss only choose a gain of at least 0.75. The separate mode for
  competing with TCP is gone.
- Up to four transfers need no grants. Before, any three sessions with 1 KiB of messages started the scheduler, so a shard always ran it.
- Each direction subtracts the other's one-way delay. The target delay and the bursts follow the delay at which the queue drops.

Nine virtual machines ran a scaled peak (24 shards on two of them, 30,000 calls/s, 45 artifacts a second). The shards' machines had
600 Mbit/s and up to 6 ms of jitter. Without those conditions, one of two such fleets showed a mild form of the regression.

| Three alternating runs | Artifact p99, ms | Its p99.9, s | Job p99, ms |
|---|---|---|---|
| aea54ba | 524 (512–565) | 1.04 (0.99–1.20) | 56 (44–58) |
| 379c3b9 | 2,884 (1,933–2,949) | 13.5 (10.9–18.6) | 48 (44–50) |
| This design, before its last tuning | 565 (512–565) | 1.03 (0.98–1.21) | 53 (51–58) |
| a5661ef, two runs on another fleet | 565, 549 | 1.21, 1.08 | |

The next figures are from single runs of the simulator's stampede unless stated, as multiples of the link's time.

| Change | Effect |
|---|---|
| The new rate with the old test for contention | No gain on virtual machines: p99 778 ms, against 541 for 379c3b9 and 270 for aea54ba. Leaving a few transfers unscheduled is probably most of the fix. |
| One-way delays | Both directions 1.27 to 1.19; jitter of 1 to 20 ms 2.33 to 1.17 |
| Exact room for a `Data` header, and no size probes in short paced transfers | 1.12 to 1.07 together |
| Paced bytes stay in datagrams, whose losses are visible | Uploads behind a 5 ms queue 1.32 to 1.14 |
| The mean delay of a round instead of its minimum (rejected) | Jitter 1.21 to 2.12 |
| Restarting a probe until it has used the rate (rejected) | It never ended, and up to 24% was dropped |
| Correcting a sample by the growth of the delay (rejected) | No gain |
| An initial estimate of 4 MB/s (rejected) | All of seeds 0 to 11 pass, but a node under foreign delay starts at 3.6 MB/s, which a test forbids |

The constants come from random searches over seeds 2, 5, 8, 10 and 11, so those seeds are no independent evidence. Two defects
appeared late. The last bytes of a stream are never acknowledged, so 6% of the throughput was not counted. On a saturated 20 Mbit/s link,
128 of 11,859 gifts timed out with a53a05f, against 1 of 11,972 before it. With a draft of a5661ef, which lowers the estimate behind a
backlog and a long queue, 2 of 11,579 did.

That controller's probes were replaced in turn. [Foreign delay](foreign-delay.md) has the current design and the open problems.
