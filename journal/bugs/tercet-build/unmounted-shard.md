# A shard whose disk was unmounted denied its blobs, and confirmed new ones that vanished

Found by a model that tested the operator's tools, with `umount -l` under a running shard. Its health stayed `serving`.

**Cause.** Each operation resolved the directory's path again, and took the empty mount point for the store.

**Fix.** The store keeps the directory open, and compares its device and inode with those of the path before and after each operation, and in each
probe. A difference is an error. Working relative to the descriptor was rejected: a shard would go on confirming blobs in a directory that a restore has replaced.

At first each action then waited 30 s for its cache lookup, as a model that reviewed the fix found: the gateway took a shard that answers for recovered. It now
needs one successful read (`actions_skip_the_cache_while_a_shard_answers_with_errors`).

**Cost.** Two `stat` calls for each operation. A shard whose directory is deleted fails searches, like one that is down.

For a list that names the `node.uri` on that disk, see [cluster-unmounted-restart](cluster-unmounted-restart.md).

**Tests.** `shard_whose_directory_is_replaced_neither_denies_nor_confirms_files` and `shard_whose_directory_is_replaced_fails_its_health_check`.
