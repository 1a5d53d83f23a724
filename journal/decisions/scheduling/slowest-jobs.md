# The slowest jobs on one machine

**Conclusion.** A wide job is bound by its worker's main thread. No arrangement of threads gains a tenth more.

## Problem

The job p99 of `peak-short` was 6 ms against a target of 4.2, and that of `wide-short` 30 ms against 20.

## The floor

One run of each on plain sockets, on an idle 32-core EPYC machine, had a p99 of 2.8 and 17.2 ms. So the targets leave 1.4 and 2.8 ms for
certificates, handshakes and encryption. Medians in µs of three runs of `peak-short` and two of `wide-short` on that machine, with the first five variants below mixed:

| References | Jobs | Until the worker's handler starts | From there to the last result | CPU of the worker's main thread, from there to its reply |
|---|---|---|---|---|
| 1 | 6,819 | 538 | 926 | 433 |
| 2 to 6 | 8,769 | 670 | 1,422 | 880 |
| 7 to 17 | 966 | 929 | 2,287 | 1,850 |
| 18 to 32 | 708 | 1,358 | 3,550 | 2,830 |
| 60 to 249 | 440 | 3,028 | 7,363 | 5,675 |
| 250 to 500 | 178 | 6,803 | 15,256 | 11,830 |

The median job of 18 to 32 references already misses the target for the p99. Its worker's main thread is busy for about three quarters of its part.
Under callgrind, with all three nodes on one thread, a handoff with a new session and a call takes about 160,000 instructions outside the handshake jobs, and
139 allocations. A lone call takes 48,000 instructions and 12 allocations, and no function has 5% of them.

## Options

Each worker got a combination of variants from its index, so the machine's drift cancels. A figure is the ratio of the worker's part with and
without the variant: trimmed means, adjusted for the number of references and pooled over three runs (two for the first five rows of `wide`).
Three variants without any effect gave 0.94 to 1.02 in `wide`, since each run gives a worker the same jobs. Smaller differences prove nothing.

| Variant | 1 reference | 7 to 17 | 18 to 32 | 250 to 500 | Kept |
|---|---|---|---|---|---|
| No spare keys | 1.04 | 1.04 | 1.01 | 0.99 | No |
| Threads do not send | 1.00 | 1.00 | 1.02 | 1.03 | No: see below |
| A heap that was touched in advance | 1.02 | 0.98 | 0.94 | 0.90 | No: a process setting |
| Two threads that start with the process | 1.01 | 0.90 | 0.99 | 1.00 | No |
| Threads do not poll before they end | 1.01 | 1.06 | 0.96 | 1.03 | No |
| The driver finishes all jobs before it sends; no sending threads | | 0.98 | 1.13 | | No |
| Three threads that start with the process, and help from three jobs | 1.01 | 0.93 | 0.99 | 1.05 | No |
| The driver runs no job beside two threads | 1.00 | 1.04 | 1.04 | 1.08 | No |
| A further thread for eight jobs, not four | 1.00 | 1.05 | 0.97 | 1.03 | No |
| Threads poll for 2 ms | 1.01 | 0.96 | 1.00 | 0.99 | No |
| An idle driver leaves its sends to the threads too | | | | 1.03 | No |
| A queue of 128 jobs, not 32 | | | | 0.95 | As 32 for each thread |

No arrangement of threads gains a tenth for the slowest jobs, and `peak` needs a third. The rest is one thread's work for each session and reference, with
cold caches. It needs shorter code, or a worker whose sessions are in several partitions.

## Sending threads: a wrong conclusion

The second row suggested that threads need not send, so 7d2f189 removed that. Whole runs disagreed:

| `wide-short`, three alternating runs | Job p99, ms | Main thread's CPU for 250 to 500 references, ms |
|---|---|---|
| Any burst is shared, in batches of four | 28.4 (27.1–30.5) | 11.2 |
| No thread sends | 33.3 (31.7–35.3) | 14.4 |
| On a slower machine: any burst is shared | 32.5 (32.3–33.3) | 12.0 |
| Eight lanes by destination, only during a burst of handshakes (kept) | 32.3 (32.0–34.8) | 12.2 |

The second and fourth rows also have [larger batches of handshakes](../transport/handshake-batches.md), and the fourth other changes of the endpoint. The second also lacks
polling threads, so the two removals may only matter together. A scheduler or a host under fan-in now starts no thread; the
schedulers of `wide-short` use 0.185 cores (0.184–0.191) instead of 0.212 (0.211–0.213).

## Wake-ups and system calls

One trace of a twentieth of `peak` had about 46,000 wake-ups in 6 s:

| Cause | Wake-ups |
|---|---|
| A burst: the worker's timer, the shard's calls, the replies | 36,000 |
| A bare acknowledgement, mostly of a slow call's reply: its timer and its arrival | 2,700 |
| Only the grid's timers | 2,100 |
| A timer that sends nothing, such as a step of tokio's wheel | 1,900 |

Plain sockets need the first row too. Without the acknowledgement, a lost reply of a slow call would wait for a probe. A `timerfd` would avoid the wheel, for two more system calls
a burst. Neither was built. Probes of [polling](spinning.md) added 13,000 calls of `epoll_wait`, about 1% of the CPU time.

`tercet-bench`, medians and ranges of 11 alternating runs:

| Variant | `fan_in`, host µs a call | `latency`, p50, µs | Kept |
|---|---|---|---|
| Unchanged | 10.1 (7.8–14.6) | 24.9 (24.0–32.4) | |
| No `sendmmsg` | 11.5 (8.7–14.9) | 25.3 (24.4–31.1) | No |
| Unused control messages stay enabled | 10.2 (8.6–14.8) | 25.5 (25.0–29.7) | No |
| `sendto` for a lone datagram | 9.1 (8.2–13.6) | 24.2 (23.7–28.3) | Yes |

The last variant hardly affects `fan_in`, so its figure there shows the noise. A host now takes two locks for a lone call instead of three, which makes eight with the caller's; that was not timed alone.
