# Memory pools, and payloads that can be requested again

**Conclusion.** Outgoing bytes, arguments and results have pools with a minimum and one queue each, and a receiver can discard a
partial payload and request it again. That closes K8, K9, K10, K19 and K20 between nodes of this release, at no cost to a small call.
It replaces the special cases, but the code is about 450 lines longer.

## Problem

Five categories shared one limit, and each deadlock between them had gained an admission function. Nothing woke a waiter, so waiters
polled every 100 ms and had no order. A receiver could free a silent sender's buffer, but not take back its credit. It then had to lose
the call (K8), keep the memory (K9) or exceed its limit (K10).

## Decisions

Only the chosen option of each row was built, except for the minimums.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A pool's minimum | 3/64 of the limit, in which a message counts as at most 1/32. Two minimums and the guaranteed shares are exactly the former reserve of 1/8, so every configuration keeps its capacity. | One `max_message_bytes`: a node of 8 MiB would have three minimums of 16 MiB. A reserve that follows the others' unused minimums was built first: it cut a small node's capacity from 87% to 81%, and the test of K9 failed for that alone. |
| The name of a reopened payload | Frames keep its first channel, and only its bytes move to a new one. | A new channel for everything: `Stop` and `SetTimeout` would cross `Reopen`, five tables would need new keys, and the payload would queue behind later calls, whose memory it could then wait for. The same channel with a new offset: the sender's link would still deliver up to 16 MiB that are discarded. |
| The order of waiters | A weighted fair queue by the free memory that a waiter requires. One that waits because of its own holdings keeps no age. | FIFO or round-robin by branch: a call of 1 MiB waits behind 200 of 16 MiB, and a greedy head that never fits blocks everyone. Smallest first: large payloads starve. |
| Who is woken | The first waiter, which then wakes the next. A release only sets a flag, which any partition reads at the end of `poll_event`. | Granting on the waiter's behalf: its account belongs to another thread. |
| When to preempt | After 2.5 s without a byte, if a session waits, or if the sender is suspect and the node uses over 5/8. | Only for a waiter: streams and small calls never wait, so dead senders would take their memory for 30 s. |
| What to preempt | Also the session's later payloads | Only the stalled one: a later payload keeps its memory while it waits behind it, and the two deadlock on the peer's limit. |
| Stream windows | No queue | They shrink instead of waiting, so a queue would always be empty. |

A suspect sender gets no memory at all. A grant restarted its payload's timeout, which was the whole of K20.

A sender without the feature keeps its memory until its timeout (K155), which is worse than before for its awaited calls and results.
It had one more hole: arguments on the initial credit were never checked, and could accumulate up to each peer's limit. They now stop at
the node's limit.

`Context::reserve_result` uses the queue of outgoing bytes. Its wait has to end when a gift or a detached call is behind a silent caller,
or it would reintroduce both of those bugs, so it returns a `Result`.

## Size

Counted in `memory/` and `stream/recv/`, without tests and without `reserve_result`, which adds about 350 lines in all crates.

| | Before | After |
|---|---|---|
| Lines | 1,178 | 1,623 |
| Admission functions of an account | 11 | 7 |
| Ways for a payload to get memory | 6 | 2: its pool, or the initial credit of a sender without the feature |
| Counters in the root, beside the tree's usage | 6 | 1, and the pools' usage, queues, waiter count and wake flag |
| Boolean flags | 5: `has_overdraft`, `is_sending`, `is_retained`, `is_granted_result`, `is_withdrawal_overdue` | 2: `is_wake_due`, `is_woken`; and a state of five values |
| Tuning constants | 5 | 7 |
| Tests of a peer's liveness in `stream/recv/` | 6 | 3 |
| Waits for memory that poll | Payloads and throttled sessions | None. A stalled payload checks once a second whether its memory is needed, and the throttle keeps its timer for gifts and resumed handlers. |

`Overdraft`, `Reservation`, `sender_count`, `result_bytes`, `reserved_bytes`, `served_wait_count`, `check_result`, `admit_result`,
`check_stalled_arguments`, `check_in_reserve`, `admit_arguments_beside_results`, `check_suspect_growth`, `max_extra_credit` and
`must_yield_memory` are gone.

## Measurements

The machine was shared and heavily loaded, so only counts and large differences mean anything. "Before" is 78758e6c, except for the
instructions, which compare one tree with and without these changes.

A process with 70 callers sends arguments of 8 MB to a host with a limit of 256 MiB, and is stopped for 8 s. A healthy caller sends the same
meanwhile. Two runs each:

| | Before | After |
|---|---|---|
| Awaited calls: paused callers that lose a call | 35, 35 | 0, 0 |
| Awaited calls: the healthy caller's longest call | 2 s, 2 s | 3 s, 3 s |
| Awaited calls: the host's peak | 244, 245 MiB | 228, 228 MiB |
| Detached calls: healthy calls during the pause | 1, 1 | 901, 1,094 |

Those times are rounded to seconds. The longest call is probably the first, which waits until the paused callers yield their memory. K10 was not reproduced
on real processes, before or after; its test is deterministic.

With 40 callers of 4 MB at a host of 64 MiB, and no pause, another caller's longest call took 326 and 896 ms before, and 146 and 125 ms after.
Calls of 1 MB without pressure varied between 3,700 and 10,300 a run in both versions, so that comparison says nothing.

| Instructions | Without | With |
|---|---|---|
| Call | 63,664 | 63,277 |
| Handoff | 183,718 | 182,325 |
| Stream of 16 KB | 346,658 | 345,508 |
| Stream of 100 KB | 824,381 | 827,593 |

An account below 4 KiB now returns from `set` at once, which is the gain. The long stream probably pays for the counter of the outgoing pool.

| The host's peak in MiB, one run each | Before | After |
|---|---|---|
| 2,000 results of 1 MiB for one caller | 47 | 48 |
| 40 for each of 100 callers | 966 | 974 |
| 1,000 unread streams | 14 | 15 |
| 100 paused callers of large results | 556 | 479 |

## Checks

The simulator's audit compares the pools with their sessions, and finds a first waiter that fits but was not woken. One seed in 16 keeps every
node's memory full. Without the wake-up, 19 of 1,000 seeds fail. Without the admission of uncredited payloads only 1 of 11,000 does, since the
bound is the whole limit, so that mutation uses a directed test.

Of 40,000 further seeds, none broke a pool's bound or a safety check. Four with full memory exceeded the bound on a call's stall: the call was behind a
detached one whose arguments waited for memory for their whole retention, and ended with an error that names the limit. The earlier design had the same
wait, which no seed reached. It is K156, and the check now allows that retention to calls with this error, and to no others. Admitting such arguments
regardless would let each session exceed the limit by a message; refusing the calls behind them is untried.

That diagnosis was incomplete, and the bound has been restored: see [the two cycles](../../bugs/payload-memory/cycles-between-pools.md). K155 has
[become narrower](../../bugs/payload-memory/silent-peer-of-previous-release.md) too.
