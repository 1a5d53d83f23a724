# What a chunk costs when the core is the limit

**Conclusion.** A node whose CPU limits its transfers now takes long grants, keeps them while a source is pending, acknowledges at their end, and moves series of short streams to
connections. That saves about a quarter for streams of 100 KB, and about a tenth in a stampede. The stampede's target of 1.5 times plain TCP is still missed.

The machine was shared, with a load average of 120 to 200 on 32 cores, so the shares of a profile are more reliable than the times. The cipher's work is fixed, so a higher share means a cheaper byte.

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

All but the last two apply only for 50 ms after a period in which the threads were saturated and transfers moved 50 MB/s ([CPU limit](cpu-limit.md)). The simulator reports no such period.

| Change | Why it is safe for a full link |
|---|---|
| A grant covers the link's idle time, up to 2 ms and 1 MiB | A full link has none |
| The rest of a grant can be taken again for 10 ms and two round trips | It is refunded meanwhile |
| Only a grant's last write requests an acknowledgement | The limits on bytes in flight still apply |
| A stream whose predicted remainder is over 256 KiB dials with its first chunk | Only earlier than before |
| Paced bytes cost tokens, at a sender or at a receiver | The rate then loses the datagrams' losses as a signal, as for any long transfer |
| A stream of a known length under 128 KiB needs no credit on a connection | TCP paces it, and a congested receiver still withdraws the initial credit |
| A partial read clears the socket's readiness | |

## Figures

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

- **A grant that outlived its stream.** A session passed the queue with its next stream, and the p99 of 100 KB rose from 10 to 12 ms to 25 to 29. A stream's end now ends the grant.
- **A kept grant that was not refunded.** Sources that stayed pending took the link's time from the others, which two existing tests showed.
- **Keeping a grant only while its flow counts as running.** A pass of the runtime takes longer than that millisecond, so most grants were lost.
- **Fewer transfers at once,** and 72 instead of 24 on the longer round trip, gained nothing.

## What stands in the way

- **Two passes of the session for each chunk.** A source that yields before each chunk makes the runtime go round once for it. After the changes no function of ours has over 1.1%: the link has
  5%, the RPC layer 4.6%, tokio 3.4%, allocation 3.8%, streams 2.7%, the driver 3.5% and the scheduler 1.2%. Only a path from the source to the socket that bypasses the session would remove that.
- **A chunk stays in memory until it is acknowledged.** With later acknowledgements the source's share rose from 13 or 14% to 17 to 20%, probably because it writes into colder buffers. That takes back a part of the gain.
- **The rate falls although only the core is full.** With a round trip of 2.6 ms it stayed near 300 MB/s for most of a run, with grants of 60 KB, and later reached 2.8 GB/s. The node probably measures its own delay as a queue.
  A grant of at least 1 ms gave a share of 11.4% and 12.2%, and last transfers of 4.5 and 3.6 s. It was not kept, since [long grants](transfer-rounds.md) have harmed full links.
- **A short stream on a connection** still sends its announcement on both paths. Holding the datagram back would make a reply depend on the connection.
- **One stream beside idle threads** was not changed; see [the cost of a byte](../transport/cost-of-a-byte.md).
