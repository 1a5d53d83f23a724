# A stampede whose limit is the core

**Conclusion.** While its threads are over 90% busy, a node runs fewer transfers at once, down to eight, and it finishes a chunk before another source
produces one. For 5,000 downloads of 4 MB from one core, that cut the memory from 715 to 74 MiB and the residents' p99 from 3.7 s to 7 ms.

## Problem

The rate and the limit on bytes in flight both follow the link. When the core is full, the node's own delay lengthens the round trip, which raises that limit: a
trace showed 452 MB. Three things then spread the work over all sessions:

- A stream of unknown length is ranked by the bytes that it has sent, so each new one got a grant, produced a chunk of 128 KiB, and kept most of it.
- A source that is pending returns its grant, which went to the next session. The grid's source is pending before each chunk.
- Those first bytes travel in datagrams, whose acknowledgements overflowed the socket.

## Steps

`workloads/stampede-download.toml`, single runs on a shared machine. Plain TCP took 8.8 s, and failed 95 of the residents' calls.

| | Last transfer, s | Memory, MiB | Residents' p99, ms | Dropped datagrams |
|---|---|---|---|---|
| 746687a | 27.5 | 715 | 3,703 | 40,522 |
| Chunks are finished; only flows with over 256 KiB left count toward the limit | 21.5 | 326 | 836 | 12,607 |
| Every flow counts, also while its source is pending; one grant a millisecond while the socket has a backlog | 17.3 | 74 | 6.6 | 0 |

With the later changes below, a quieter run took 11.0 s, 55 MiB and 3.0 ms; other runs took 14.8 to 18.6 s, and plain TCP 7.0 s in one of them. First results missed
their limit of 40 ms in three runs on busy cores, with 59, 150 and 655 ms.

The second row failed because first chunks have a short rank, and so passed the limit.

## Decisions

- **The signal is tokio's busy time,** read every 10 ms. It includes the time for which a thread was preempted, and the program's own work. The number of tasks
  at the driver's gates stays near zero with sources that yield. A driver that spins looks busy, which lowers the limit only until it stops spinning.
- **The limit falls by a quarter and grows by a quarter.** It starts without a bound, so a link that is the bottleneck behaves as before.
- **A flow counts for 10 ms and two round trips after its grant,** while it has bytes in flight. A slow reader or a pending source thus blocks nobody for
  longer. A flow that has moved under 32 KiB does not count, so thousands of log streams are not limited to 800 grants a second.
- **A partly written chunk ranks by its rest,** and its grant has no byte to spare, so the source is not polled again. Such a grant earns no priority for
  another chunk; otherwise a session with two streams would keep the link.
- **The prior of `RecentLengths` is spread over each class.** A flow at 128 KiB was 16 KiB short of its class's end, which looked like a cheap chance to finish, so
  every stream got three chunks before its turn.

## What failed

- **A read of more than one batch as the sign of a backlog.** At 500 Mbit/s, a millisecond brings more than 32 datagrams. Three of 60 simulated stampedes took 1.3
  times their link's time. Now only a socket that an iteration could not empty counts.
- **One timer for a flow's charge and its running time.** Charges then expired earlier, which changed the fallback regime.

## When other work fills the core

An independent test on real processes found that the first limit starved transfers whenever calls or the program's own tasks saturated the threads. It stayed at eight, and
each flow counted for 10 ms, so the node made 800 grants a second.

| Single runs | 746687a | The first limit | Now |
|---|---|---|---|
| 60 streams of 200 KB/s beside a greedy caller, MB/s | 10.7 | 1.7 | 9.8 |
| A download of 20 MB beside them, median | 76 ms | Over 6 s | 96 ms |
| 60 streams of 800 KB/s beside a busy task, MB/s | 46.4 | 12.8 | 46.6 |
| 100 peers at 30 ms repeat 100 KB beside a busy task, transfers/s | 1,458 | 256 | 2,762, beside 2,574 for 746687a on less busy cores |

The limit now falls only while transfers move 50 MB/s, a flow with nothing in flight counts for 1 ms, and each millisecond of the lowest base round trip adds eight to the floor.
With the mean round trip instead, which a stampede's own delay raises, the stampede took 122 and 127 MiB; the last row was measured with that mean.

Above 50 MB/s the limit still costs slow sources on a busy host: 200 of them delivered 69 to 72 MB/s in four of five runs, and 82 with 746687a.

The same test found that a method which opens its own files had lost its deferral, and ran out of descriptors. Such streams count as costly again. Buffers from `Bytes::from_owner`
cannot be told from shared ones (K61).
