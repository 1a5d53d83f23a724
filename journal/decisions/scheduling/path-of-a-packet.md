# The path of a packet

**Conclusion.** A lone call went from 62,900 to 55,100 instructions, and a handoff from 179,500 to 159,400. The targets of 23,000 and 70,000 are
missed. Polling idle mechanisms was about an eighth of a call, not most of it, so no pending-work bits were built. No remaining function of the library has over 3.5%.

## Problem

A minimal call with the same runtime and cipher takes 11,355 instructions. A review attributed the difference to code that polls every mechanism for each
packet. It proposed pending-work bits, a send from the caller's first poll, and one buffer for each packet.

## Where the instructions were

Callgrind's counts for both nodes, with inlined code assigned to its source line by `addr2line -i`. A call takes three iterations of a driver: the caller's
send, the host's, and the caller's receipt.

| Part | Before | After |
|---|---|---|
| Tokio's scheduler, and its polls of sockets and timers | 4,200, and 1,500 for tasks | The same |
| The caller's task | 3,600 | The same |
| The receive call and its slots | 2,600 | 1,350 |
| AES-GCM | 5,200 | The same |
| Applying a packet to its link | 4,950 | 4,300 |
| Decoding and applying its frames | 4,200 | 4,050 |
| Time slices: starting the handler, its reply, events and bookkeeping | 14,800 | 12,800 |
| Polling links and writing packets, without AES-GCM | 8,300 | 5,900 |
| The driver's wait, with its timer | 2,900 | 2,600 |

Of these, the checks of idle mechanisms were at most 8,000: `advance` 1,900, `finish_poll` 2,000, the second poll of a link 1,100, the partition's deadline
1,100, `compute_load` 800, `has_inputs` 600, and empty polls for requests 900. Those figures include the work that a call does need, such as its timers and its account.

## Changes

Each row is one run, and includes the earlier rows. Runs of one build differ by up to 800 a call. Other changes to the transfer scheduler and to
revocations were merged between the rows.

| Change | Call | Own gain | Handoff | Stream of 16 KB |
|---|---|---|---|---|
| Before | 62,916 | | 179,491 | 344,458 |
| Four receive slots before the other 28 | Not run alone | 1,250 in its two functions; 2.0% | | |
| No second poll of a quiescent link, no allocation of a connection's state for each call, and early exits from empty queues | 59,076 | 2,590; 4.1% | 167,116 | 333,825 |
| Integer nanoseconds instead of `Duration` for clocks, liveness and round trips; a shortcut for integers of one byte | 57,000 | 2,076; 3.3% | 161,567 | 326,812 |
| Three clock readings fewer, no flush of an empty queue, and `reset` for an earlier deadline | 55,114 | 1,886; 3.0% | 159,383 | 322,939 |

A rarely used mechanism is already behind an `Option<Box<_>>` or a `LazyBox`. That pointer serves as its pending bit, and cannot be forgotten. Only
`Link::needs_poll` repeats conditions of other code, so a debug assertion runs the full poll whenever it returns false.

## CPU time

The machine was shared, with a load of 110 to 200 on 32 cores. Runs alternated on reserved cores. Medians and ranges:

| Case | Before | After |
|---|---|---|
| The benchmark's call, both nodes on one thread, 11 runs, µs | 24.2 (17.5–29.0) | 22.4 (18.3–26.0) |
| Its handoff | 63.7 (49.2–78.2) | 65.3 (50.1–73.3) |
| Two processes, a lone call, host's µs, 5 runs | 24.4 (24.1–28.4) | 24.5 (22.5–25.7) |
| The same with 256 pipelined calls | 2.53 (2.27–2.54) | 2.45 (2.06–2.47) |
| A warm job with 400 references on 400 shards, p50, ms, 5 runs | 11.0 (9.9–13.3) | 11.0 (9.6–14.0) |
| Its worker's µs a reference | 41.7 (34.9–43.1) | 35.4 (34.9–43.6) |
| Its shards' | 64.4 (60.0–69.2) | 56.3 (52.3–66.4) |

Every difference is within the noise. User space has 70% of a call's time on one thread, so 12% of its instructions should be at most 8%.

## Not built

These are estimates from the profile.

| Option | Gain | Why not |
|---|---|---|
| Pending-work bits in a session | 600; 1% | Each idle mechanism costs 5 to 20 instructions. The rest of `advance` is the account, the throttle and the idle state, which every call changes. |
| A send from the caller's first poll | None | A call leaves even if it is never polled, so making it must already wake the driver. A send at that point would lose the sharing of packets and `Call::timeout`. |
| Slices of one buffer as payloads | None | The first slice of a `Bytes` allocates its reference count. A reused buffer for a packet's messages would save 900, but needs a second kind of data event. |
| Leaving a timer armed between close calls | 1,500 in a tight loop | One needless wake-up costs about as much as 50 replacements, so only sessions with thousands of calls a second would gain. |
| One clock reading for the start of an iteration and its read | 400 | A pause between the read and that reading would hide unread datagrams from the timers. |
| No clock readings around a wait, a yield and the wall clock's check | About 2% of the time | Three separate special cases. All readings together have 6% of the samples, and are the largest single item. |
| `1 << 63` as the unused `Time`, which makes comparisons cheaper | Up to 1,000 | `min` would again act on the stored bits, which [was miscompiled](../../bugs/client-helpers/miscompiled-deadline.md). |

## Short streams and returning peers

Only the changes above apply to them. Of the 327,000 instructions of a 16 KB download, AES-GCM has 104,000, two copies 31,000 (Valgrind counts each byte
of `rep movsb`), and applying 15 packets to their links 28,000. The stream layer has about 45,000, in functions of at most 1,600. The rest is nine iterations.

A handoff to a returning peer takes 591,000 on its three nodes, with the session's close. Valgrind lacks the SHA extensions, which accounts for 138,000, and counts
each byte of ten erasures of the stack, which is 123,000. Of the other 330,000, a handoff on an open session has half, and BLAKE3 about 35,000.

## Wrong guesses

- Sharing the clock's reading after any single receive looked safe. But the kernel coalesces up to 64 KB into one, and reading that used up the handlers' time slice:
  256 pipelined calls left in batches of 140 instead of 230 calls, and the first handler was charged for the read. The reading is now shared only after 512 bytes or
  fewer. The smaller batches did let both nodes work at once: 235,000 (165,000–258,000) calls a second against 201,000 (177,000–215,000). A [shorter slice](lone-caller.md) for a lone
  pipelining session followed from that.
- `ConnectionPath::update` looked idle for a call. It allocated its whole state because unsent bytes count as demand, and the next poll freed it.

## What stands in the way

The target leaves 12,000 instructions above the minimal call. By our estimate from the profile, the call's own tables, frames and encoding already take about 20,000.
Clocks, leases, round trips and loss recovery take about 8,000 for two packets, and three iterations about 10,000. Reaching the target would take a second path for a lone call that
omits most of those, with its own copy of the ordering rules.
