# A shard whose directory was renamed left the map

Found by a model that tested the replicas. With two such shards, 95 of 300 blobs were missing.

**Cause.** A list kept the members of a listed directory that disappeared, but not a listed file in one.

**Fix.** It keeps both. A removal also no longer gives up files.

**Test.** `list_keeps_a_node_whose_disk_is_unmounted` and `damaged_list_removes_no_shard`.
