# Where a one-core shard spends its time on downloads

**Conclusion.** A stampede of 4 MB downloads takes 1.7 times the CPU time of plain TCP, and 1.2 times is the floor with the cipher and the handshakes. Whole chunks on a busy node gained nothing, and four transfers at once
instead of eight cost 100 KB downloads a tenth, so both are removed. Downloads of 16 KB stay at 2.0 to 2.1 times their control, because four in ten need a second send.

All runs had eight reserved cores of a shared 32-core virtual machine, and start from 0cace30c. The control of `bulk` is AES-GCM on TCP.

## The stampede

Samples of 0.5 ms on the shard's core in `stampede-download.toml`, for each download. Single runs with `perf record -g`; the one with 5,000 workers had 16 cores.

| µs for a download | 1,500 workers | Plain TCP, 1,500 | 5,000 workers |
|---|---|---|---|
| Writes to TCP, with their wake-ups of receivers | 1,210 | 1,350 | 1,620 |
| The program's source | 350 | 300 | 340 |
| Cipher; key exchange | 340; 80 | | 330; 65 |
| Sent datagrams, with those of the residents | 380 | 135 | 600 |
| The rest of the kernel | 300 | 130 | 350 |
| Tercet, tokio, the allocator and the harness | 930 | 190 | 970 |
| All | 3,590 | 2,100 | 4,270 |
| The last transfer, s | 4.2 | 2.2 | 20.7 |

The limit is plain TCP with the cipher and the key exchange: 2,520 µs, or 1.2 times. The target of 1.5 leaves 630 µs beyond that, and Tercet takes 1,070.

Without the profiler, on 16 quieter cores, the last of 5,000 transfers ended after 14.8 and 14.8 s with the revert below and [bounded chunks](../bugs/transfer-scheduler/held-chunks.md), and after 15.7 s
without them. All three runs met every limit. Plain TCP took 9.3 and 11.5 s two minutes later, so the ratio is 1.3 to 1.6.

- **No function of Tercet has 1% of the core.** The RPC layer has 3.4 to 4.1%, the link 2.6%, the driver 2%, the scheduler 1.6% and streams 1.8 to 2.2%. That is about 25 µs for each of 31 chunks.
- **Waiting costs datagrams.** The shard sends 220 µs more of them with 5,000 workers, who wait five times as long. A waiting worker pings each second and gets a report of its wait every two.
  The ping keeps the promise to suspect a silent host within 3 s.
- **Streams of unknown length all start before any length is known.** On 23 real machines, 1,918 of 2,000 had moved 224 to 480 KiB after four seconds, and then waited. Those bytes go in datagrams, or on a
  connection that is evicted before the stream's turn. Their cost was not measured; `with_length` avoids it.
- **Wake-ups of idle virtual CPUs** are 21 to 26% of the samples in both systems. Between machines the receiver pays for them.

## "Send whole chunks on a busy node, and run fewer fast transfers at once" (01ecb29e)

One build with switches, in alternating runs: medians and ranges. The 4 MB rows are `bulk shard workers=500 bytes=4e6 shard_cores=1 shard_threads=1`. Their source yields before each 128 KiB, unless stated.

| | Both | Without whole chunks | With eight transfers | Neither | Control |
|---|---|---|---|---|---|
| 4 MB, no link, CPU s/GB; six runs | 0.77 (0.72–0.77) | 0.77 (0.75–0.79) | 0.76 (0.73–0.82) | 0.80 (0.75–0.85) | 0.61 (0.58–0.65) |
| 10 Gbit/s; five runs | 0.94 (0.90–1.15) | 0.92 (0.91–1.10) | 0.92 (0.90–1.02) | 0.95 (0.91–1.04) | |
| The same from one buffer | 0.90 (0.87–0.94) | 0.93 (0.88–0.94) | 0.94 (0.90–0.95) | 0.91 (0.87–0.96) | |
| 200 workers, 4 Gbit/s, 43% of a core; seven runs | 1.25 (1.10–1.32) | 1.13 (1.12–1.44) | | | |
| `medium`, µs for 100 KB; four runs | 95 (91–97) | 94 (90–100) | 86 (84–88) | 86 (83–87) | 48 (47–49) |
| The same in a second build | 81 (81–88) | | | 74 (69–77) | 37 (37–38) |
| Its p90, ms | 7.4 | | | 4.4 | 0.7 |
| `medium bytes=16e3`; five runs | 39.9 (38.6–40.1) | | | 40.3 (38.3–41.0) | 19.5 (17.8–19.9) |

The commit is reverted. The rise of 16 KB from 66 to 85 µs in [an earlier series](write-through-and-pacing.md) is not due to it, and was not found. That series' ranges overlap, and its ratios to the control were 1.7 to 1.9 and 2.1 to 2.2.

## Short downloads

For 16 KB, the kernel has 55% of the core, and wake-ups of receivers alone 32%. The shard makes 1.42 sends for a download and the control one. If a stream must wait for a grant, its reply leaves without
its bytes. Four in five such waits are for the limit on running transfers, and under 1% for the rate alone.

| Tried after the revert | 16 KB, µs; p90, ms | 100 KB, µs; p90, ms |
|---|---|---|
| Nothing | 40; 2.3 | 74; 4.4 |
| Known lengths up to 32 KiB pass that limit | 42; 1.0 | |
| Also no tokens for their datagrams on an uncongested link | 41; 1.0 | 73; 4.4 |
| They pass the whole scheduler, with that exception from tokens | 40; 0.8 | |
| Known lengths up to 128 KiB pass the limit | | 59; 1.2 |

- **Without a queue, a series moves to a connection,** where each stream's announcement still goes in a datagram too. So two sends remain. One would need short streams to stay in datagrams beside an open connection.
- **The last row is not kept.** With 3,000 workers that repeat 100 KB, it raised a light client's p99 from 4.5–6.5 ms to 89–157, and that of handoffs from 15–18 to 219–233, for the same CPU time.
  Letting short streams pass only while few sessions are active was not tried.

## Other missed rows

Sixteen reserved cores, after the revert; Tercet and the control alternate.

| | Tercet | Control |
|---|---|---|
| 30 workers at 25 Gbit/s: link use, two runs | 76%, 82% | 91%, 73% |
| The shard's CPU s/GB; its cores, of four | 1.31, 1.16; 3.1, 3.0 | 0.73, 0.93; 2.1, 2.1 |
| 1 GB with `sink=save`, GB/s | 1.33, 1.36, 1.41 | 0.98, 1.03, 0.99 |
| With `sink=write`, which does not synchronize | 1.50, 1.41 | 1.57, 1.55 |

- **At 25 Gbit/s the shard's threads are the limit.** A trace found its partitions CPU-bound. Of the requests that had to wait, 56% met the interval of 1 ms between the grants of a busy node, and 17% the limit on
  running transfers. 90% of the link would take 3.3 to 3.7 of the four cores. Neither limit was varied.
- **`save` is at 1.32 to 1.42 times its control here,** and at 94% of a write without any synchronization. It can gain only the control's final `fsync`, which takes a third of that run. On a machine whose `fsync` is
  almost free, 1.4 is out of reach, and the extra thread's cost remains: the receiver takes 1.6 CPU s/GB against 0.7.
- **`distant.toml` loses the time for which its shard has no core.** In two runs in which the shard ran for 30% and 26% of the time and waited for its core for 50% and 64%, the link sent 55% and 69%, as on the fleet. The estimate was
  50 to 135 MB/s for a link of 75, so a low rate is not the cause. The kernel holds about one grant, 3.4 ms at most, and a late node makes up for at most 2 ms, while plain TCP's buffers cover a longer pause. That reading
  was not tested by changing either.
