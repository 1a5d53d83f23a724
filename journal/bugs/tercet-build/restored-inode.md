# A restore returned replaced results on a file system without creation times

Found by a model that reviewed [restored-result](restored-result.md). After `tar -x` on ext4 with inodes of 128 bytes, 6 of 100 lookups returned the replaced result.

**Cause.** Without a creation time a file's ID was its inode number, which ext4 reuses.

**Fix.** There, the ID includes a hash of the file's handle from `name_to_handle_at`, which has the inode's generation. Without a handle either, it includes a random
number of the shard's process, so a restart turns each record into a copy. The manual already requires a restart after a restore.

`FS_IOC_GETVERSION` was rejected, since NFS lacks it. Neither rustix nor nix wraps either call, so this is one `unsafe` call of libc. The random number alone
would need none, but every restart of a record's shards would then be a miss on all such file systems.

**Cost.** Those misses, on a file system that has neither creation times nor stable handles.

**Tests.** `copy_with_the_same_inode_number_has_another_id_without_creation_times` and `id_without_a_creation_time_or_a_handle_differs_in_each_process`.
