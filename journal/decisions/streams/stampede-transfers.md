# A stampede's transfers on a fast link

**Conclusion.** On a fast link, a short transfer costs its datagrams. It assumes the size of other links, and skips slow
start.

**Problem.** On the fleet, the median 100 KB transfer of a stampede ended after 1.7 s, later than gRPC's, although the link was not the limit.

**Roofline.** On one 2.8 GHz core, 5,000 handshakes with two calls each fill the stampede's second, and they go first. If a transfer then
costs T, the median job ends after about 0.5 s + 2,500 T. AES-GCM takes 18 µs of T, and the kernel up to 120 µs on a TUN device (150 at an MTU
of 1,500). The median therefore cannot be much below 0.8 s. The profile is flat, so only fewer datagrams and wake-ups help.

The emulated link has 10 Gbit/s and a round trip of 2.6 ms. With jitter, each direction stalls for up to 13 ms at a time. One thread forwards
both directions, and limits the runs at an MTU of 1,500. The machine's speed varied by up to 2x, so datagram counts are more reliable than times.

## Result

Medians and ranges of three alternating runs. "After" includes the rate controller of a0195a9, but not the grant of a whole remainder.

| 5,000 × 100 KB | Median before, s | After | Last before, s | After | Datagrams a transfer |
|---|---|---|---|---|---|
| Downloads, MTU 60,000, jitter | 1.37 (1.37–1.42) | 0.99 (0.94–1.31) | 2.02 | 1.05 | 45 to 17 |
| Uploads, MTU 60,000, jitter | 2.87 (2.45–3.55) | 1.57 (1.47–1.98) | 4.02 | 1.89 | 94 to 29 |
| Downloads, MTU 1,500 | 1.25 (1.10–1.95) | 0.96 (0.93–1.22) | 1.68 | 1.24 | 91 |
| Uploads, MTU 1,500 | 1.24 (1.17–1.28) | 1.18 (0.68–1.20) | 1.58 | 1.52 | 90 |
| Downloads from readers, loopback | 1.34 (1.31–1.53) | 0.65 (0.59–0.76) | 1.84 | 0.72 | |
| Downloads of one byte | 0.46 (0.46–0.53) | 0.009 (0.008–0.018) | 0.50 | 0.03 | |
| 2,000 simultaneous uploads of open sessions, 500 Mbit/s | 3.16 (3.14–3.18) | 2.18 (2.15–2.20) | 3.74 | 3.60 | Drops from 37% to 12% |

## Changes

Each figure is from one or two runs.

| Change | Effect by itself |
|---|---|
| A paced transfer assumes the datagram size that 16 other links have confirmed | 29 datagrams a download to 16; median 1.17 to 0.93 s |
| Admitted bytes skip slow start | A sixth fewer datagrams to the host; 0.93 to 0.85 s |
| An upload probes for jumbo frames | 90 datagrams to 28 |
| A stream of a known length under 8 KiB bypasses the schedulers | One byte: 807 to 27 ms |
| A stream that is known to need credit sends 16 KiB without it, instead of 64 | Simultaneous uploads: 3.1 to 2.1 s |
| A paced stream may send 128 KiB without credit | No gain that the noise let us see |
| A source keeps the rest of its grant after a small chunk | Not measured alone. A reader had needed four grants for 100 KB. |
| A window grows with the bytes that were read, not those that were sent | Four fast downloads beside 1,000 new slow ones had fallen to 17% with the larger initial credit. Now the lowest is 68 to 88%. |
| `malloc_trim` once three quarters of 512 or more sessions have ended | 5,000 uploads of 8 MiB leave 25 MiB resident instead of 58. Each call took 5 to 10 ms, during which it locks the allocator's arenas. |

A payload is now a stream whose bytes are in memory, so each direction has one table, one total and one initial credit. The gate for new sources
is gone: 4,000 downloads have a peak of 59 MiB without it and 62 with it.

## What failed

- **Skipping slow start for all bytes of a paced link.** Unscheduled initial credit left as one burst once the host reported congestion, and
  3,000 uploads overflowed its socket 17,600 times instead of 140. An upload also left in small datagrams before its probe was answered.
- **Trimming the heap after the last streams.** The sessions still lay between the free chunks, and 45 MiB stayed.
- **No gate for sources.** The peak of 4,000 downloads rose to 108 MiB.
- **Starting each stream with a small window.** A series of 8 MB downloads with a round trip of 40 ms took 275 ms each instead of 197.
- **Not yielding to waiting handshakes.** The median upload ended up to a quarter sooner, but the first result's p99 was over 1 s.
- **Counting a delay in the socket as a busy CPU.** It cut the socket's drops by two thirds, but no latency clearly fell.
- **Skipping slow start when a probe is answered.** It gave no gain that the noise let us see.

## Open

- Uploads cost the host more than downloads. Each waits with a running handler, and on a slowed host a session took 13 of its datagrams instead of 5:
  credits, acknowledgements and pings. After a stall of the link, granted bytes can overflow the socket.
- At an MTU of 1,500, a short transfer still uses 1,232 bytes, unless 16 long sessions have found 1,452. Downloads there raised the residents' p99
  from 43 to 218 ms, probably in the forwarder's own queue, which has no limit.
- Four downloads keep 67% (57–92) of their rate just after 300 others have paused, and 79% (68–88) in their worst 2 s beside 1,000 slow ones.
  Uploads keep 91% (89–92) beside paused ones, and lose nothing beside slow ones.
- In `tercet-bench --quick isolation` on busy cores, four downloads beside 300 paused ones get 0.68 GB/s (0.48–0.96), against 1.26 (1.05–1.63) with
  aea54ba. The scheduler stays active for almost a second after the pause, which overlaps that measurement. Two seconds later they get 0.75 (0.23–1.07),
  although a trace then shows no limit from the scheduler or from memory; that needs idle cores. Ranking flows with overdue acknowledgements last gave
  0.74 (0.21–1.24). In a load test with phases of 1 s, both versions lose about half in the first second after the pause, and then recover.
- 100 streams of one pair move 1.35 GB/s (1.16–1.66) down and 1.51 (1.40–1.63) up; one stream moves 1.64 (1.26–1.99) and 1.59 (1.28–1.78).
- Resident memory falls only after the sessions have ended.

| Uploads on loopback | aea54ba | Now |
|---|---|---|
| 8 clients, GB/s | 3.20 (3.13–3.21) | 3.14 (2.87–3.15) |
| 3,000 × 4 MiB, GB/s | 1.73 (1.57–1.79) | 1.61 (1.52–1.82) |
| Stampede of 5,000 × 8 MiB: total, s | 28.5 (23.5–31.0) | 26.3 (22.1–28.6) |

Streams of unknown length preempt each other, and lose their connections meanwhile: 1,000 uploads of 10 MiB dialled 2,141 times.
