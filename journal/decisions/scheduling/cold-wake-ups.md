# The cost of a cold wake-up

**Conclusion.** At peak, a wake-up less and denser code each save 2%; fewer locks and clock readings save nothing.

## Problem

At peak the fleet used 1.47 times the cores of plain sockets, against a target of 1.2, and the job p99 had not improved.

## Where the time goes

A tenth of `peak` on six cores of a busy Ice Lake virtual machine without hardware counters. Thousands of samples in 6 s, one run each:

| | Kernel | tercet-proto | tercet | libc | tokio | Ciphers, X25519 | B-trees | Other | Total |
|---|---|---|---|---|---|---|---|---|---|
| Tercet | 19.4 | 10.2 | 7.5 | 8.9 | 7.0 | 3.0 | 1.3 | 10.5 | 67.8 |
| Plain sockets | 20.9 | | | 5.7 | 5.2 | | 0.1 | 7.6 | 39.6 |

The gap is all in user space. A burst of calls takes three wake-ups, each with one `epoll_wait` and usually at most one receive and one send.
The executable's hot code is about 110 KB, spread over 281 pages, and a fifth of its samples are on a function's first instruction.

`strace` of 16 shards and 81 workers showed 12,880 wake-ups. About three quarters served bursts, and 6% only the harness's timers.
Of the rest, 547 only received on a shard, 319 answered a datagram with a bare acknowledgement or pong, and 256 were timers that sent one
such packet. Another 472 were timers that sent nothing, partly because tokio's wheel wakes once for each level that a timer descends.

## CPU

All variants ran at once, each as a twentieth of `peak`, on an idle 32-core EPYC machine. The measure is the CPU time of all its processes in 14 s.
Two copies of one build differed by at most 1%, and by 0.3% or less in four of five runs. Medians and ranges of five runs:

| Change | Relative CPU | Own gain | Kept |
|---|---|---|---|
| A set's first 128 timers in a vector, not a B-tree | 0.993 (0.988–0.995) | 0.7% | Yes |
| And a coarse clock decides whether to look for a suspend | 0.992 (0.988–0.995) | None | Yes: see below |
| And no arrays of 32 datagrams on the stack | 0.992 (0.989–0.993) | None | Yes: it is shorter |
| And fewer locks, no empty iteration after a handshake, a polling thread (**A**) | 0.991 (0.987–0.997) | None | Yes |
| A, and 50 `inline` and `cold` attributes (**B**) | 0.975 (0.973–0.975) | 1.6% | Yes |
| B, and reused buffers for segments, partial frames and encoding | 0.969 (0.963–0.972) | 0.6% | No: three special cases |
| A, and a prompt acknowledgement of the last reply | 0.972 (0.966–0.975) | 1.9% | Yes |
| A, and `ring` for datagrams (aws-lc's AES-GCM has 680 KB of code) | 0.977 (0.975–0.978) | 1.4% | No: a second library and key |
| A without address randomization | 0.965 (0.961–0.969) | 2.6% | No: a process setting |
| Plain sockets | 0.782 (0.779–0.787) | | |

The attributes inline small functions that had samples, and move out inlined code that had none.

The reply of a slow call cannot [defer its acknowledgement](../transport/deferred-acks.md), so the caller woke again 15 ms later to send it. It now sends it at once
if the exchange began after a silence. The trial above instead required eight earlier messages. In their final form, this and the attributes together gave
0.974 (0.972–0.978) in three runs, where plain sockets had 0.803. That is 1.21 times plain sockets; the table starts at 1.28.

`tercet-bench` is bimodal on that machine. Minima and medians of nine runs:

| | Three clocks, 12 locks | Coarse clock | And 9 locks |
|---|---|---|---|
| `pipelined`, host µs a call | 1.16, 1.94 | 0.99, 1.26 | 0.98, 1.16 |
| `latency`, p50, µs | 25, 26 | 24, 27 | 24, 27 |

The locks of a lone call were counted in the code: six on the caller, or five if the next call follows at once, and three on the host. Fewer would mean
dropping a handler's object under the lock, or a second synchronization for results.

## The slowest jobs

They have about 28 references. Their worker's driver spends 29% on handshake jobs, 12% on sends and 7% on starting threads, and the rest is flat.
X25519 already is s2n-bignum's assembly, through aws-lc; [session-cost](../transport/session-cost.md) has the alternatives.

Each of 3,000 workers got one of 16 combinations of four changes. Medians of about 190 such jobs each, pooled from three runs, from the assignment's arrival:

| Variant | µs | Kept |
|---|---|---|
| Unchanged | 4,027 | |
| A thread polls for 500 µs before it ends | 3,796 | Yes, but only after a job of an outgoing handshake |
| Threads start the static agreements before the handler makes its calls | 4,216; with polling, 3,784 | No |
| A thread from six items, and one more for every three | 4,117; with polling, 4,043 | No |
| The driver leaves all jobs and sends to running threads | 4,689; with polling, 4,469 | No |

## Result

`peak-short` on the idle machine, three alternating runs without and with the timers, the polling thread, the attributes and the acknowledgement.
The worst run before them waited for its host's CPUs.

| | Job p50, ms | Job p99, ms | Cores |
|---|---|---|---|
| Before | 1.87 (1.79–2.21) | 5.70 (5.57–10.1) | 17.8 (17.2–19.6) |
| After | 1.82 (1.79–1.84) | 5.31 (5.25–5.63) | 17.1 (16.9–17.3) |

## Wrong guesses

- Locks, clock readings and stack arrays looked large in the profile. They gained nothing at peak; presumably the next function takes their cache misses.
- Early agreements should have hidden 11% of the driver's time. But the handler runs for only 0.7 ms, and starting a thread takes 0.2 ms of that.
- Spare keys seemed to cost a wake-up for each handshake. A refill overshoots by up to 11 keys, so it is one in 12.

## Open

The job p99 is far from half of aea54ba's. Wake-ups and code layout gave the largest gains. Neither a timer outside tokio's wheel, which would not follow
paused time, nor a profile-guided build was tried.
