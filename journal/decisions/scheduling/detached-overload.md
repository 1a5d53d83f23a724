# Slowing the callers of detached calls

**Conclusion.** An overloaded host reports the wait of detached calls, and their caller keeps only 400 ms of work under way. After 15 s at three times its
capacity, a host recovers in 0.5 s instead of 30 s.

**Problem.** A host neither refuses a detached call nor drops it at a deadline, so [the overload control](overload.md) never saw one. Each caller could
pile up 62,000 before `max_buffered_bytes_per_peer` stopped it.

| Option | Result |
|---|---|
| The host refuses them | Not built: it breaks their references |
| The caller holds them back, as its backoff does | Not built: it only moves the queue |
| The caller judges by its own latency | Not built: it cannot tell a full CPU from a slow concurrent handler, and its window would fall to one call |
| The host reports, and the caller refuses new calls beyond a window | Chosen. `detach()` returns that refusal, so the reference survives. |

A report of delay `d` limits the window to `unanswered bytes * 400 ms / d`. Repeating it changes little, so the host needs no timer. An answer enlarges a full
window by a quarter of its call, and a window that is not full for 2 s ends.

Two exceptions keep correct programs working. A report could arrive between `writable()` and the call, so a reference that uses `writable()` is only delayed.
A reference without unanswered calls is never refused, since a flood on another would take every free slot.

Open-loop callers detach calls of 200 µs to one host thread, which serves about 4,400 a second. Recovery is the time from the end of the load until a call on a
loaded reference returns within 200 ms. The machine was shared with compilers.

| Load | Callers | 0.3.0, s | With the window, s | And the earlier onset, s |
|---|---|---|---|---|
| 3x for 15 s | 100 | 29.3, 29.6, 32.3 | 0.4, 0.5, 0.5 | 0.4 |
| 10x for 4 s | 100 | 34.8 | 17.1 | 8.3 |
| 10x for 20 s | 100 | | | 0.2 |
| 1.3x for 30 s | 100 | | 0.1 | |
| 6,000 calls/s for 15 s | 1 | 4.4 | 0.0 | |

A light client's p99 was 1.6 to 11.5 ms with 0.3.0, and 1.5 to 3.8 ms with the window.

**The onset** takes 2 s, because a batch must not count as an overload. At 10x that admitted 20 s of work, so detached calls are also reported once a queue that has
grown for 750 ms needs 10 s. Applying that rule to awaited calls too would refuse batches that complete today.

**Open.** One caller with one reference has at most 15,000 small calls at the host. If the host serves those in under 2 s, it sees a deep pipeline and no overload, and the
caller's queue grows to its limit of 62,000. Callers of 0.3.0 skip the report.
