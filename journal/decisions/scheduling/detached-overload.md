# Slowing the callers of detached calls

**Conclusion.** An overloaded host reports the wait of detached calls, and their caller keeps only 400 ms of work under way. After 15 s at three times its
capacity, a host recovers in 1.5 s instead of 30 s.

**Problem.** A host neither refuses a detached call nor drops it at a deadline, so [the overload control](overload.md) never saw one. Each caller could
pile up 62,000 before `max_buffered_bytes_per_peer` stopped it.

| Option | Result |
|---|---|
| The host refuses them | Not built: it breaks their references |
| The caller holds them back, as its backoff does | Not built: it only moves the queue |
| The caller judges by its own latency | Not built: it cannot tell a full CPU from a slow concurrent handler, and its window would fall to one call |
| The host reports, and the caller refuses new calls beyond a window | Chosen. `detach()` returns that refusal, so the reference survives. |

A report of delay `d` limits the window to `unanswered detached calls * 400 ms / d`. Repeating it changes little, so the host needs no timer. An answer enlarges a full
window by a quarter of a call. The window ends once it has not been full for 2 s, and at most 10 s after the reported backlog.

A report could arrive between `writable()` and the call, so a reference that uses `writable()` is only delayed.

**Wrong guess.** The first window counted the bytes of all calls, and refused any call behind an unanswered one. An independent test showed two regressions.
One slow call of 4 MB kept the window full for ever, beside an idle host. And a flood on other references refused a pipelined call, whose dropped `Call`
broke a healthy reference. The window now counts detached calls, and applies only to a reference that is in a series of them.

Open-loop callers detach calls of 200 µs to one host thread, which serves about 4,400 a second. Recovery is the time from the end of the load until a call on a
loaded reference returns within 200 ms. The machine was shared with compilers.

| Load | Callers | 0.3.0, s | With the window, s | And the earlier onset, s | And counting detached calls, s |
|---|---|---|---|---|---|
| 3x for 15 s | 100 | 29.3, 29.6, 32.3 | 0.4, 0.5, 0.5 | 0.4 | 1.5 |
| 3x for 40 s | 100 | | | | 0.2 |
| 10x for 4 s | 100 | 34.8 | 17.1 | 8.3 | 7.4 |
| 10x for 20 s | 100 | | | 0.2 | |
| 1.3x for 30 s | 100 | | 0.1 | | |
| 6,000 calls/s for 15 s | 1 | 4.4 | 0.0 | | |

A light client's p99 was 1.6 to 11.5 ms with 0.3.0, and 1.5 to 3.8 ms with the window.

**The onset** takes 2 s, because a batch must not count as an overload. At 10x that admitted 20 s of work, so detached calls are also reported once a queue that has
grown for 750 ms needs 10 s. Applying that rule to awaited calls too would refuse batches that complete today.

**Open.** The window grows until the host reports again, so under a steady overload the wait varies between 0.4 and about 2 s. One caller with one reference has at most 15,000 small calls at the host. If the host serves those in under 2 s, it sees a deep pipeline and no overload, and the
caller's queue grows to its limit of 62,000. Callers of 0.3.0 skip the report.
