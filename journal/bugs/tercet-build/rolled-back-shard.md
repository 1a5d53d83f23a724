# A shard that was rolled back to 0.3.0 confirmed writes that the others denied

Found by a model that tested the replicas. A third of the confirmed blobs and results were `NOT_FOUND`.

**Cause.** Clients and schedulers chose it for writes, which it confirms with one copy.

**Fix.** With a map, they write only to an object that has answered `check_map`. The shard then counts as down. The manual has the procedure for a rollback.

**Test.** `shard_that_is_rolled_back_takes_no_write`.
