# No shard started on a full or read-only disk

Found by a model that tested the replicas.

**Cause.** The second attempt dropped the state directory but kept the object loader, which is invalid without one.

**Fix.** Only the attempt with a state directory has the loader.

**Test.** `shard_starts_on_a_full_or_read_only_disk`.
