# Long transfers that the kernel paces

**Conclusion.** On a full link, a long stream gets grants of up to 256 KiB, and `SO_MAX_PACING_RATE` spreads each over up to 8 ms. A shard with four threads at 1 Gbit/s
then takes 2.4 to 3.7 CPU s/GB instead of 5.8 to 6.3; the target is 2.2. The rate controller is the same, and small grants remain for everything else, so the scheduler has grown again.

The machine was shared (load average 20 to 300 on 32 cores), and the runs had eight reserved cores. Figures are single runs of 2.5 to 4 s unless they have a range, on `tbf` links
between network namespaces, with BBR, an MTU of 1,500 and a queue of 5 ms.

## Problem

A grant left as one burst, so it lasted 200 µs: 25 KB at 1 Gbit/s, in datagrams. [Longer bursts](transfer-rounds.md) overflowed short queues.

## Design

- Each partition has one paced grant at a time, with a share of the rate that small grants leave. Its bytes are charged as they leave, so a short transfer passes it at once.
- A receiver sends the rate with its credit (`PacedCredit`). The frame has no state to end: a plain `Credit` clears it.
- A round trip on a paced connection includes the wait in its socket. The node therefore measures only pings, one in 2 ms, without their wait in its own socket.
- `TCP_INFO` shows the losses of a connection that was paced, and `Retransmitted` tells the receiver.

## Steps

400 or 1,000 transfers of 100 MB at a shard with four threads and 1 Gbit/s.

| Change, in order | Effect |
|---|---|
| Paced grants | Downloads 6.0 to 2.8 CPU s/GB; uploads 6.6 to 3.4, but with a full queue and 15% retransmitted. With a queue of 1 ms, a probe of 1 MB took 1.3 s. |
| Only pings measure the delay | Uploads 5.7% retransmitted. Sessions whose only earlier sample came from the burst of handshakes had reported an empty queue. |
| A round includes the grant's duration, and acknowledged bytes count over two grants | 0.1%, and a median call of 1.8 ms instead of 2.6. The estimate follows the highest throughput, which whole records had made swing between 60 and 170 MB/s. |
| A flow may have in flight one grant, and what its own path delivers in 1.5 round trips; retransmissions count; the correction below | `distant.toml` with 60 workers: 18.1 to 12.7 s, and half the CPU time of small grants, but 4% dropped. These were not separated. |
| No paced grants behind a queue of under 2.5 ms, or after two stalled connections | `distant.toml` 10.4 s and 0.46% dropped; uploads behind 1 ms 12% to 0.7% retransmitted |
| A dial only from 2 MiB on, instead of 1 MiB | The simulated stampedes of uploads at 500 Mbit/s pass again |
| No paced grants while the estimate changes by half in 100 ms | The probe behind a queue of 1 ms: 150 to 750 ms at worst, to 68 and 98 |
| No paced grants until the queue has held 2.5 ms | Replaces a pause of 2 s after each loss at a low delay, which had kept 1,000 transfers unpaced for most of a run |

Alternating runs of 6 s with 1,000 workers, three with paced grants and two without. The earlier build also lacks the [write-through](write-through.md) of streams. Calls had a p99 of
5 to 10 ms with both, so the cores were not quiet.

| | Before | Now |
|---|---|---|
| Downloads: shard CPU s/GB; link use | 5.8, 6.3; 91 to 92% | 3.6, 3.7, 2.4; 92% |
| Their slowest probe of 1 MB, ms | 138, 69 | 87, 570, 94 |
| Uploads: shard CPU s/GB; link use | 6.1, 7.6; 85 to 87% | 5.7, 3.3, 4.3; 91 to 92% |
| Their slowest probe, ms | 162, 279 | 151, 157, 68 |
| 400 downloads behind a queue of 1 ms: link use | 87, 92% | 71, 89, 90% |
| 30 workers with 1 Gbit/s at 25, three runs of 4 s each: link use | 91, 78, 90% | 90, 91, 86% |

The last row has no paced grants. In the row before it, busy workers probably made the queue look deep. The pause after stalls was then raised from 2 to 10 s, which was not measured.
With one thread, a shard took 1.3 instead of 2.8 s/GB in one run, so most of what remains is the cost of waking four threads.

## What failed

- **Counting a paced flow's throughput as its bytes leave,** with a slow correction from acknowledgements: behind a queue of 1 ms it opened 480 to 650 connections.
- **Every retransmission as a sign of the queue's depth.** BBR loses 0.4% at each slower peer. 30 workers with 1 Gbit/s then used 83% of 25 Gbit/s instead of 91 or 92%.
- **A paced grant that is not acknowledged in time as a sign of a short queue.** A slow start over 14 ms looks the same. Only a stall of 150 ms counts now.
- **Paced payloads.** A batch class's grant ran while the interactive class waited for credit, which got 36 to 64% of the link instead of over 68%.
- **Paced grants above 10 Gbit/s** gained no CPU time, since a small grant is as large there.
- **A lower limit than 40 Mbit/s.** At 20 Mbit/s, the link's use fell from 91 to 77%.
- **A stall that was counted from a flow's last delivery.** Flows that had waited in the queue, or had been exempt, looked stalled twice a second.

## What stands in the way

- **Up to four transfers are still left to TCP** (K125). Pacing them needs the link's rate, which the node measures only while it schedules. Starting the schedule at the first
  retransmission was not built.
- **At 100 Mbit/s, a grant of 32 KiB saves only a fifth,** within the noise (15 to 22 s/GB against 18 to 21, with the probe), and the median call takes 4.5 to 5.2 ms instead of 2.
  `toolchain.toml`, `gigabytes.toml` and `mesh` were not run.
- **The kernel's bursts have 64 KB on a short round trip,** whatever the rate, so four partitions overflow a queue of 1 ms at 1 Gbit/s.

## Distant peers

A new session guesses how much of its first round trip is the node's queue, and a distant one guessed up to 13 ms too much ([link rate](link-rate.md)). Sessions without a guess now bound the
queue by their highest delay in 20 to 40 ms, and a guess shrinks while its session exceeds that by 2 ms. That replaces the correction that needed `link_mbit_per_s`.

| Without paced grants | `distant.toml`, 60 workers: last transfer, s; dropped | Simulated stampedes, seeds 100 to 159: multiple of the link's time; dropped; failures |
|---|---|---|
| No correction | 11.1; 1.08% | 1.088; 0.14%; 1 |
| With it | 10.4; 0.44% | 1.089; 0.23%; 1 |

## A full core on a round trip of 2.3 ms

1,500 downloads of 4 MB from one core took 12.2 s before, 9.6 to 11.5 s with paced grants, and 6.3 s with plain sockets. Without the delay they take 5.8 to 6.4 s.

- The rate stayed near the throughput, because pings waited about 0.5 ms in the node's own socket, which counted as a queue. Without that wait it reaches twice the throughput and no longer
  limits. The time did not change: the core is full either way, and half of it is the kernel, with the device that emulates the delay.
- A chunk from a source that had been pending found no allowance, and waited at its stream's rank with all of its 128 KiB. It now ranks by its length. That may explain the
  [memory on a fleet](../../measurements/fleet-with-bytes.md), which one machine does not reproduce: the shard grew by 28 to 40 MiB before and after.
