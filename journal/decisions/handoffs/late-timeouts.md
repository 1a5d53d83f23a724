# Calls that outlived their timeout

**Conclusion.** A timeout that the program sets is a fixed deadline. A starved driver bounds its reads by time, and
waits for one slow pass.

The checker reported `UnboundedCall` in three situations.

## Large payloads

Progress of a payload above 66 KiB restarted the call's timeout, as a stream's does, although the program had passed only a
value. A timeout that the program sets is now a fixed deadline unless the call has streams. `call_timeout` still counts from the
last progress, because a large message may have to wait for the link for longer than any default.

## A starved process

`workloads/fleet/overload.toml` with 642 processes on two cores and up to 200 times its handoffs gave each scheduler 2.4% of a
core, and reproduced the report with calls up to 3.6 s late (one run). A sample of the calls was timed at three points:

| At least 2 s late | Calls |
|---|---|
| When the program read the outcome | 5,534 |
| When the endpoint reported it | 681 |
| The first poll of the calling task alone took at least 1 s | 2,450 |

A pass over the runtime's run queue took 1 to 2 s. We first concluded that nothing could be done, because even
`tokio::time::timeout` needs one pass. That was wrong. The driver's bounds counted items or assumed a whole core:

| Cause | Now | Test in `promises/starvation.rs`, without the fix |
|---|---|---|
| A starved driver is always late, so it read up to 8,192 datagrams before each round of timers | It reads for 100 ms | 7.5 s late |
| An iteration yielded up to six times, once only to make tokio poll the socket | It waits for one slow pass, and reads without asking tokio | 3.4 passes late |
| A busy driver got one time slice for each pass if that slice woke a task, and otherwise at most 20 ms | Three times the pass, up to 500 ms | 68 passes for 200 slices |
| It sent 64 datagrams for each 256 or more that it read | Up to 512 | Not tested or measured alone |

The grid made the passes long: each late job started 128 bursts before any result was read. It now starts 8.

The longest call or assignment with a timeout of 15 s, in the short run of [overload](../scheduling/overload.md):

| Variant | Seconds | Runs | Runs with `UnboundedCall` |
|---|---|---|---|
| aea54ba | 17.5 (15.9–18.9) | 6 | 3 |
| Before these changes | 18.2 (17.3–19.0) | 3 | 1 |
| The driver's changes, with 128 bursts a pass | 17.3 | 1 | 0 |
| With one burst a pass | 15.2 | 1 | 0 |
| With 8 (kept) | 15.4 (15.4–15.8) | 3 | 0 |

The last three rows include the callers' backoff, and the grid's rule for overdue work. One burst a pass left a scheduler of `leak.toml` on two
cores 8 s behind its schedule, against 0.8 s. No library can bound the last pass, which the program's own tasks fill.

## A released reference

One run between the last two rows had nine single calls of workers that were over 3 s late. An independent check found meanwhile that a call
ignored its timeout while its result arrived as a transfer, if the reference had been dropped. That is fixed. It fits those calls, and the three
of the one-hour soak, but we traced neither.

## A false report

Under overload, `leak.toml` also reported `GiftOrder`. The grid recorded a gift, and issued its certificate up to 17 s later, when
the giver had already read the earlier call's error. It now waits for the reference first. Since then, 17 overloaded runs of
`leak.toml` had no `GiftOrder`, and seven of `overload.toml` on four cores had no violation.
