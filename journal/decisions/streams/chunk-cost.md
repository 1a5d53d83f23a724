# What a chunk costs when the core is the limit

**Conclusion.** A node whose CPU limits its transfers moves series of streams over 32 KiB to connections, which saves a third for uploads of 100 KB and at most a tenth for downloads. Long grants with fewer acknowledgements
gained nothing in a stampede of full size, and were removed. That stampede still misses its target of 1.5 times plain TCP.

All changes are in "Lower the cost of streams on a node whose CPU is the bottleneck". "Remove the long grants of a busy node again" reverts those that lost.

The machine was shared, with a load average of 20 to 200 on 32 cores, so only alternating runs compare.

## Problem

System calls of the shard for one download of 4 MB, in 31 chunks, from a trace of 200 transfers. Plain TCP was not traced; it needs a write for each chunk, and about ten other calls.

| Call | Count | Cause |
|---|---|---|
| `recvfrom` | 48 | Acknowledgements of single chunks. Each second call found the socket empty. |
| `sendto` | 39 | One for each chunk, and single datagrams |
| `epoll_wait`; `recvmmsg` | 10; 10 | Iterations of the runtime and the driver |
| `sendmmsg`; `sendmsg` | 4; 3 | Messages; the first 256 KiB in datagrams |
| Accept, options, close | 8 | |

The cipher had 12% of the core, the program's source 15%, the kernel's copy and its zeroed pages 12%, the rest of the kernel 27%, and the rest of the process 35%.

## Changes

The kept ones apply only for 50 ms after a period in which the threads were saturated and transfers moved 50 MB/s ([CPU limit](cpu-limit.md)). The simulator reports no such period.

| Change | Kept |
|---|---|
| Paced bytes beyond a stream's first 32 KiB cost tokens, at a sender or at a receiver | Yes |
| A stream of a known length under 128 KiB needs no credit on a connection | Yes |
| A grant covers the link's idle time, up to 2 ms and 1 MiB | No |
| The rest of a grant can be taken again for 10 ms and two round trips | No |
| Only a grant's last write requests an acknowledgement | No |
| A stream whose predicted remainder is over 256 KiB dials with its first chunk | No |
| A partial read clears the socket's readiness | No; the receiver of one stream gained at most 3% |

| `medium`: shard µs a stream, three alternating runs | Before | Kept changes | All changes, in other runs |
|---|---|---|---|
| `bytes=100e3` (AES-GCM on TCP: 37) | 92, 97, 84 | 79, 84, 88 | 57, 70, 72 |
| `bytes=100e3 direction=upload` | 144, 132, 141 | 101, 80, 93 | 71, 78, 84 |
| `bytes=16e3` | 36, 36, 33 | 32, 33, 32 | 29, 34, 30 |

The later builds also have a cheaper driver, which explains the last row and may explain the first. The slowest upload took 59 to 199 ms instead of 30 to 33, which was not traced.
Downloads gained more with all changes, and used 16 connections instead of 7 or 8. Ending a grant with its stream is the probable cause, and was not measured alone.

## The stampede at full size

`stampede-download.toml`, with 5,000 downloads. Plain TCP's rate in the same runs gave limits of 5.6 to 8.4 s.

| | Last transfer, s | Median, as a share of it | Memory, MiB | First results' p99, ms |
|---|---|---|---|---|
| A slightly earlier build, three runs | 16.5, 13.5, 14.4 | 58 to 60% | 65 to 72 | 59, 32, 12 |
| All changes, alternating with those | 19.4, 16.1 | 66 to 67% | 77 to 79 | 139, 77 |
| The build with switches: none | 16.6 | 61% | 59 | 50 |
| All | 17.3 | 70% | 77 | 59 |
| All but the early dial | 17.6 | 66% | 82 | 112 |
| Without the early dial, the longer grant and the later acknowledgement | 18.6 | 65% | 75 | 55 |

Every variant with a kept grant was worse, probably because more transfers then run at once. The early dial and the longer grant were not measured without it.

## Smaller runs, with all changes

Two alternating runs each, of one build with switches. That build still had the first two faults under "What failed".

| | Without | With |
|---|---|---|
| `medium bytes=100e3`: shard µs a stream (AES-GCM on TCP: 33) | 106, 106 | 70, 83 |
| The same with `direction=upload` | 123, 122 | 97, 90 |
| `medium bytes=16e3` | 42, 44 | 43, 43 |
| 1,000 downloads of 4 MB: the cipher's share | 11.9%, 10.5% | 12.9%, 13.7% |
| The shard's CPU seconds | 3.44, 3.71 | 3.75, 3.26 |
| Its memory, MiB | 17, 17 | 36, 30 |
| 600 downloads, with a round trip of 2.6 ms: the cipher's share | 9.8%, 8.8% | 11.6%, 11.7% |
| The last transfer, s | 5.1, 4.0 | 4.5, 5.0 |
| `stream bytes=2e9`: the receiver's CPU s/GB | 0.65, 0.63 | 0.64, 0.60 |

| With all other changes, one or two runs | µs for 100 KB | The cipher's share in the stampede |
|---|---|---|
| No kept grant | 86, 79 | |
| No longer grant | 71, 68 | 13.5% with at most 512 KiB |
| An acknowledgement for each write | 68, 78 | 13.8% |
| Three transfers at once instead of eight | | 12.2% |
| All changes | 70, 83 | 12.9 to 14.6% |

## What failed

- **Judging by the cipher's share of a profile of 1,000 downloads.** It rose by a tenth or more, but neither the CPU time nor the full run confirmed a gain.
- **A grant that outlived its stream.** A session passed the queue with its next stream, and the p99 of 100 KB rose from 10 to 12 ms to 25 to 29. Ending it with the stream gave 5 to 10 ms.
- **A kept grant that was not refunded.** Sources that stayed pending took the link's time from the others, which two existing tests showed.
- **Keeping a grant only while its flow counts as running.** A pass of the runtime takes longer than that millisecond, so most grants were lost.
- **Streams of 16 KB on a connection** cost 45 to 55 µs against 37 to 46 in datagrams, hence the first 32 KiB are free.
- **The initial credit and the partial read on every node.** With both, the simulator's test of varying delay had 8.73 Mbit/s where it needs 8.8; without both it passed.
- **Fewer transfers at once,** and 72 instead of 24 on the longer round trip, gained nothing.

## What stands in the way

- **Two passes of the session for each chunk.** A source that yields before each chunk makes the runtime go round once for it. With all changes no function of ours has over 1.1%: the link has
  5%, the RPC layer 4.6%, tokio 3.4%, allocation 3.8%, streams 2.7%, the driver 3.5% and the scheduler 1.2%. Only a path from the source to the socket that bypasses the session would remove that.
- **A chunk stays in memory until it is acknowledged.** With later acknowledgements the source's share rose from 13 or 14% to 17 to 20%, probably because it writes into colder buffers. That takes back what fewer acknowledgements save.
- **The rate falls although only the core is full.** With a round trip of 2.6 ms it stayed near 300 MB/s for most of a run, with grants of 60 KB, and later reached 2.8 GB/s. The node probably measures its own delay as a queue.
  A grant of at least 1 ms gave a share of 11.4% and 12.2%, and last transfers of 4.5 and 3.6 s. It was not kept, since [long grants](transfer-rounds.md) have harmed full links.
- **A short stream on a connection** still sends its announcement on both paths. Holding the datagram back would make a reply depend on the connection.
- **One stream beside idle threads** was not changed; see [the cost of a byte](../transport/cost-of-a-byte.md).
