# What admission made unnecessary

**Conclusion.** Bulk data without a free slot continues in datagrams.

**Problem.** The slot queues and window rules predated the [transfer scheduler](transfer-scheduler.md), and stayed beside it.

**Decision.** A session with datagrams never waits for a connection. Without a slot, its transfer continues in datagrams. Only a dial
without datagrams is queued, inside the pool and under its connection ID, so no slot or ticket has an owner. A node grants at most 256
connections: without that limit, preempted uploads held 330.

Also removed: eviction by productivity, the suspension of timeouts for slots, the gate for accepted connections, the rules for congested
and constrained windows, a timer for each window, three separate progress reports, and the trait between streams and their link.

Medians and ranges of three alternating runs, on four cores of a machine with a load average near 100:

| Loopback | aea54ba | 379c3b9 | Now, with the new rate |
|---|---|---|---|
| 2,000 uploads of 3 MiB, s | 4.5 (3.9–4.8) | 5.6 (5.4–7.7) | 5.4 (4.9–6.1) |
| One upload, GB/s | 1.49 (1.10–1.80) | | 1.50 (1.26–1.51) |
| One download, GB/s | 1.20 (1.13–1.52) | | 1.24 (1.06–1.38) |
| 100 uploads of one session, GB/s | 1.15 (1.03–1.53) | | 1.33 (1.08–1.51) |
| Median 100 KB upload of a stampede, s | 1.6 (0.1–2.0) | 0.8 (0.7–1.6) | 1.3 (0.5–1.3) |

Before the new rate, the first row was 4.8 (3.7–5.5), 6.1 (5.3–6.1) and 5.1 (4.7–6.0).

## What failed, or stayed

- **One deadline for the whole credit queue.** With 2,000 streams the queue never emptied, so all but the first got small windows: 0.68 GB/s
  against 0.93. The wait now restarts with each large window.
- **No gate for new sources.** The peak with 4,000 downloads rose from 62–81 MiB to 84–187. It stays.
- **Gates that do not yield to handshakes.** The first call's p99 was 200 ms (118–330) against 136 (108–259) in one stampede, and 52 (50–241)
  against 127 (124–238) in another. Undecided, so the yield stays. So do the window's growth factor and the request for a prompt
  acknowledgement, whose removal changed nothing on loopback; they are meant for long paths and for a shortage of memory.
- **Early jumbo probes for uploads** gained about 10%, which is within the noise.

## Later

[stampede-transfers](stampede-transfers.md) removed the gate for new sources, added the early probes, and returns the heap's free pages. A queued
upload and its session still take about 9 KB at the peak, in over twenty allocations.
