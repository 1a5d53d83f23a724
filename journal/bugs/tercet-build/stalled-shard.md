# A shard whose disk stalled during uploads stopped answering searches

Found by a model that reviewed the fix of [build-frozen-health](build-frozen-health.md). `FindMissingBlobs` of confirmed blobs
got no answer in 45 s.

**Cause.** A search took the lock that a blocked rename held.

**Fix.** Renames and removals have a lock of their own, which no search takes.

**Test.** `search_does_not_wait_for_a_blocked_rename`.
