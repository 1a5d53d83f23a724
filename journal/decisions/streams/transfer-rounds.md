# Two alternatives to the transfer scheduler

**Conclusion.** Both lost, and the paced scheduler stays. A window of bytes in flight cannot fill a link in both directions. A rate that is decided every 8 ms, with grants of 1 ms,
halves the CPU time of a full 1 Gbit/s link, but yields to foreign queues and drops more behind short ones. Its long grants do not work under the existing controller.

The second is the commit "Schedule transfers in rounds, with one controller and long grants", and "Remove the scheduler of rounds again" reverts it. The machine was shared
(load average 50 to 130 on 32 cores), and figures are single runs unless they have a range.

| | Paced (kept) | Window | Rounds |
|---|---|---|---|
| Lines; constants of `transfer/` | 2,171; 109 | | 1,661; 90 |
| Regimes | Unscheduled, paced, exempt, fallback | Unscheduled, windowed | Unscheduled, paced, exempt |
| 1,000 downloads at 1 Gbit/s: shard CPU s/GB | 5.9 to 7.4 | 3.1 to 3.5 | 3.4 |
| Link use | 88 to 91% | 88 to 91% | 88% |
| Median of the 1 MB probe, ms | 43 to 64; 539 in one of four runs | 32 | 37 |
| Handoff p99, ms | 5.9 to 6.4; 23 in that run | 5.3 to 8.2 | 7.6 |
| 30 workers with 1 Gbit/s at 25: link use | 85 to 88% | 76 to 79% | 92% |
| `stampede-download.toml`: last transfer, s; MiB | 17.3; 58 | 40; 681, without a limit for the CPU | 21.8; 114 |
| `distant.toml`: last transfer, s; dropped | 19.9 to 21.8; 1.7 to 2.4% ([link rate](link-rate.md)) | | 20.7; 6.8% |
| `stampede-link.toml` | | | Passes; 0.6% dropped |
| Simulated stampedes, seeds 20 to 31, which chose the constants: multiple of the link's time | 1.09; 1 fails | 1.19; 5 fail | 1.10; 2 fail |
| Seeds 100 to 129 | 1.09; 1 fails | | 1.12; 10 fail |
| Share beside flows that keep a queue, in the fluid model | 25 to 75% | | 1 to 16% |
| Failing tests | | Not run | 9 of the simulator, 8 of the protocol |

The simulated stampedes have 500 workers and 4 s, and ran with a target delay of 0.75 grants instead of the commit's 0.9. `gigabytes.toml`, `toolchain.toml`, `mesh` and the stress cases were not run with either alternative.

## What both alternatives share

- A grant lasts 1 ms, or up to 3 ms to reach 32 KiB. Long transfers therefore use TCP from about 400 Mbit/s on.
- A flow has in flight at most what its path delivers in 8 ms and two round trips. A slow peer thus leaves the link to further flows, without a notion of saturation.
- Only pings to four sessions without bytes in flight measure the queue. Those sessions stay the same, so links need no base delay. Guessing that a new one starts behind
  the current queue made that error permanent, and was dropped.
- One partition holds the timer, and assigns each grant to the partition with a much shorter transfer. The order is then the node's, and one function decides it.
- One rule replaces the drain, the capacity estimate and the fallback: delay and loss are foreign once the node has given up 30% of its throughput for them.
- `SO_MAX_PACING_RATE` and `TCP_INFO` were not used. Receivers, old peers and sessions without TCP need the rate in user space anyway.

## The window

Acknowledgements and credit clock it, so it needs no timer, and it was the steadiest on real links.

- **Both directions.** Each window covers the round trip with both queues, so only their sum is controlled. One queue takes all of it, and the other direction idles: 1.28 to 1.40 times the link's time.
- **Bytes that are not on the link** count too: behind a dial, in slow start, or as credit beyond a stream's end. With TCP for transfers of 500 KB, two seeds took 1.7 instead of 1.3.
- **A busy core shows no delay,** because the driver answers before bulk tasks run. The window grew to 3 GB.

## Rounds

| Change, in order | Effect |
|---|---|
| A proportional-integral controller | Simulated stampedes 1.25 |
| Credit for a stream of unknown length ranks last beyond an eighth of its predicted rest; loss shrinks grants; growth needs throughput | 1.10 together; uploads 1.20 to 1.09 |
| A cut ends at the average throughput behind a queue, and an empty queue restores that | Link use from 74 to 78% to 88% at 1 Gbit/s, and from 70 to 82% to 92% at 25 |

Before the last change, the rate overshot, since BBR keeps the excess in its socket for a few rounds, and then fell to one round's low throughput. That version passed 14 of the 17
invariants of the simulator; with the change and a slow start for joining transfers, 10 passed. These changes, and a rewrite of payloads between the runs, were not separated.

What stands in the way:

1. **Foreign queues.** The rule gives up 30% in each cycle, and the rate apparently regains less before the tolerance has decayed. Under pauses, a link of 20 Mbit/s carried 7, where the test needs 10.
2. **Hidden losses.** Grants of 1 ms on TCP overflow a queue of 1.5 ms, and nothing reports it. `TCP_INFO` would tell a sender, but not a receiver.
3. **Two-way stampedes at 500 Mbit/s** are 7 of the 10 failing seeds. None of the twelve seeds that chose the constants was one.
4. **The constants did not halve.** The new controller alone has about 50.

## Long grants in the paced scheduler

A grant of a sixteenth of the remainder, up to an eighth of the queue's depth, above 50 MB/s and below a round trip of 8 ms. It was not committed.

| | Without | With |
|---|---|---|
| 1,000 downloads at 1 Gbit/s, three alternating runs: CPU s/GB | 5.9 to 7.0 | 4.3 to 5.1 |
| Median of the 1 MB probe, ms | 43, 64 and 539 | 329 to 648 |
| 200 downloads at 2.5 Gbit/s: that median, ms | 22 | 157 |
| Link use behind a queue of 1 ms | 93% | 71% |
| Uploads at 1 Gbit/s: CPU s/GB | 6.0 | 3.7 |

With them, a downloading shard nearly always keeps its 5 ms queue full and opens 170 to 340 connections. Without them it did so in one of four runs, so this state may explain the
handoff latency of K63. It is not the fallback, as was first guessed: in ten traced runs without long grants, three had a probe of 0.4 to 1 s, and their
traces showed no fallback. They measured a lowest queueing delay of 1 to 3 ms and a foreign one below 1 ms, but opened 71 to 434 connections, against 3 to 46 in the others.
Why the grants spread over so many flows was not found. Rounds reached a similar state once, with grants of 2 ms.

## A stampede on one core is not the scheduler's cost

In a profile of rounds, the kernel had 38%, the cipher 13%, and the harness's generation and hash of the bytes about 14%. The rest is flat, and is paid for each chunk of 128 KiB: the source
is pending once, and the session advances for that, for the write and for its acknowledgement. Longer grants remove none of it.
