# Fairness and memory of a full pool

**Conclusion.** Waiting in the kernel's accept queue. Replaced by connection-slots.

**Replaced** by [connection-slots](connection-slots.md): bulk sessions no longer wait in the kernel's accept queue.

Method: `tercet-bench pressure --variants clients_5000 --runs 1`, in which 5,000 clients repeat 1 MiB downloads through 256
connections for 10 s. The first row is from a quiet machine; the others shared eight cores with the simulator.

| Version | Jain's index | Failures |
|---|---|---|
| A busy connection is evicted only if no other is a candidate | 0.37 | None |
| The same | | Calls were refused: 1.8 GB was buffered, against a limit of 1 GiB |
| It is evicted whenever more sessions wait than there are other candidates | 0.71 | None |
| A stream's bytes are also charged when they are written | 0.88, 0.55 | None |

Some connection was idle at almost every eviction, so the busy ones never lost their slots. The pool is still uneven, and
the rest of that is not explained.

The refusals were seen once, and their cause is inferred from the code. A session's charge was updated at the driver's next
poll, so thousands of streams could each see free memory before any of them was charged.

## The accept queue

The unevenness had a cause: the whole accept queue counted as one waiter, so one idle connection protected all busy ones.
Ending every turn at 250 ms (1e27d2a) moved the index from 0.45 (0.21–0.51) to 0.84 (0.40–0.89) in five alternating runs, and
throughput from 0.60 to 0.54 GB/s. But a tenth of a stampede's downloads then missed the end of the run. A busy connection now
keeps its slot for 1 s while idle ones can be evicted; with that and the restored retry packets, all downloads finish.
The index then fell to 0.22 in one run, so the pool is still unfair. The two changes were not tested separately, and 250 ms
with retry packets is the next thing to try.

## Turns in bytes

A histogram of the clients' downloads showed that the turn's length was the wrong suspect. Nearly all had one or two, and
one or two clients had about 100. Each fix then exposed the next cause:

| Cause | Change | Jain's index | GB/s |
|---|---|---|---|
| Idle connections filled every eviction batch, so a fast one never left | Before | 0.53, 0.90 | 0.47 |
| Slow ones left after 250 ms, and a download needed 2.4 connections | A turn ends after 4 MiB or 1 s (5faa469) | 0.66 to 0.87 | 0.32 to 0.46 |
| A waiting session cost the host four sends a second | One datagram of progress; dial requests join it (5faa469) | 0.55 | 0.51 |
| 650 clients overflowed the accept queue, gave up TCP, and streamed in datagrams at 20x the others' rate | They get 32 KiB for each failed dial (b392ad4) | 0.71, 0.76 | 0.67 |
| The run was shorter than one round of 4 MiB turns | 2 MiB (b392ad4) | 0.90 | 1.07 |

The machine's speed varied between rows. Three alternating runs of everything, on another machine, moved the index from
0.36 (0.20–0.38) to 0.91 (0.90–0.92), and the throughput from 0.63 to 1.07 GB/s.

In `stampede-download`, waiting sessions still took so much of the core that handshakes got 5% of it. On a slow machine,
1 and 132 of them timed out in two of three runs. Sending progress once in a quarter of the stream's timeout gained
nothing by itself, because liveness probes replaced those packets. With slower probes too, and three quarters of the thread
for waiting handshakes (04b08bc), four of four runs succeeded. The residents' p99 rose from about 35 to 65 ms.

## Unreachable peers

An independent check saw a `TcpOnly` node, with 4 connections, 185 peers and a 3 s lease, lose healthy sessions when 30 other
peers became unreachable. Cumulative changes (95ffc3e), with one run of each seed that had failed:

| Change | Seeds that fail |
|---|---|
| Repeated dials get half of the pool; a first dial gives way after 250 ms | 2 of 2 |
| A drain that gets no answer stops blocking evictions | 1 of 4 |
| A first dial's turn shrinks with the number of waiters, to 20 ms | 0 of 4 |

A second check then found that 3 of 70 runs still failed, and that the first and third change hurt nodes with default
timeouts. A healthy host that had refused one dial waited 9 s behind paused ones, or 10 s for a lost wake-up; and hosts that
answer after 300 ms needed 150 dials instead of 60. Only the second change stays, and the limit is documented.

## Waiting behind unreachable peers

Four more independent checks used pools of 3 to 6 and required success between healthy nodes. The upload is 200 KB to a healthy
host, from a pool of 8 with 48 unreachable peers. Later checks chose more of the hard settings, so the rates are not comparable.

| Design | Upload, s | Runs with a failure between healthy nodes | Regression |
|---|---|---|---|
| FIFO (e7662eb) | 8.3 | 2 of 29 | |
| Every second slot goes to the most reachable waiter (2d8cc8d) | 0.8 | 3 of 32 | Bulk sessions starved handshakes: 92 of 400 timed out |
| Only the slot of a timed-out dial does (0449a16) | 0.8 | 12 of 36 | The accept queue starved |
| FIFO; a waiting stream gets a share of 4 MiB in datagrams every 100 ms (008c617) | 0.2 | 0 of 64 | `hosts_400` fell from 0.83 (0.76–0.86) to 0.69 (0.58–0.76) GB/s in nine alternating runs, with the other fixes here |

The wrong guess was that the queue's order was the problem. Both other orders starved some waiter, and these transfers had a working
datagram path all along. The last design stays despite its cost. It does not help a session that has seen over 254 others.

## Idle connections on a slow path

Without UDP and with a 300 ms round trip, 124 of 400 handoffs timed out, because only an eighth of the pool closed in each round
trip. Batches of up to half of the pool (2d8cc8d) fixed that, but bulk transfers on an 80 ms path then took 69 s instead of 30 s,
probably because turns ended in slow start. Only idle connections now exceed the batch (0449a16), and both cases pass.

## Streams that resume late

A stream that was idle for most of its timeout, and then waited for a connection, timed out before its first datagram of progress.

| Change | Streams that timed out before | After |
|---|---|---|
| Send one datagram at once | 48 of 48 | 0 |
| Measure idleness from the last write, since a credit is progress only for the sender | 48 of 48, with a late first read | 0 |
| Refund the quota of a lost datagram | 13 of 192, with 5% loss | 0 |
