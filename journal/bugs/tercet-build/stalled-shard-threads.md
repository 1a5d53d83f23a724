# A stalled shard with 512 blocked writes answered nothing

Found by a model that tested the operator's tools, after a lead of [stalled-shard](stalled-shard.md).

**Cause.** Blocked writes took all threads of the blocking pool, which searches and reads need too.

**Fix.** Writes have a runtime of their own. A semaphore around each write was rejected, since clients that stop sending would hold its permits.

**Test.** `blocked_writes_leave_threads_for_searches`.
