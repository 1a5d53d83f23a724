# Confirmed blobs were missing after shards had joined a full cluster

Found by a model that tested the replicas. After a restart in which the new shards were late, 100 of 100 were `NOT_FOUND`.

**Cause.** A shard acknowledged a map that it had only in memory.

**Fix.** The fence counts only stored maps. Each shard keeps 256 KiB for the next one.

**Test.** `write_is_not_confirmed_with_a_map_that_two_shards_cannot_store` and `shards_join_a_cluster_whose_disks_are_full`.
