# A shard whose device had failed denied its blobs, and was never replaced

Found by a model that tested the replicas. After the next loss, 102 of 600 blobs were `NOT_FOUND`.

**Cause.** The store took `EIO` for an absent file, and the other shards' probes did not depend on the disk.

**Fix.** A read error is damage to one file only if the disk takes a write, and is otherwise the request's error. A probe fails while a disk fails, stalls or is read-only, so that shard is replaced. The shard that marks another as down probes every disk, and an outage never lowers the number of required copies.

**Test.** `shard_whose_disk_fails_denies_nothing_and_is_replaced`.
