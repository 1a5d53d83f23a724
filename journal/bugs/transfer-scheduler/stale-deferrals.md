# After a stampede, a method served 48 calls a second beside an idle link

**Found by** a model that read the code, and two that then showed it on real processes (`endless-deferral`, `stale-deferrals`, `deferred-after-congestion`, `deferred-first-calls`).

**Symptom.** After 450 downloads of 1 MB, 49 clients got 48 results of 100 bytes a second instead of 4,200, for as long as they called. A lone call after a stampede waited 10 s.
In a stampede of first calls, the link was idle for 4 s while 1,100 calls waited.

**Cause.** The method's queue and the session each had their own idea of which calls were deferred, and the queue outlived the load that it was for.

| Cause | Fix |
|---|---|
| A deferral that ended by its deadline or by a later call stayed in the queue, and later took its 20 ms. | A deferral has a ticket, and the one function that ends it removes that. |
| Any queued entry deferred each new call, so repeated calls sustained the queue. | A call queues behind others only while the link is congested. |
| The expected length of a result was updated only during congestion. | It is also updated while a method has a queue. |
| A resumed call that first had to request its `Accept` was deferred again, at the end of the queue. | The session remembers the call until it starts. |

**Tests.** One for each row, in `rpc/tests/bulk_calls.rs`; all four fail with the earlier rules.

**Cost.** None measured. A deferral takes 8 bytes more.
