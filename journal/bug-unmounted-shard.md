# A shard whose disk was unmounted denied its blobs, and confirmed new ones that vanished

Found by a model that tested the operator's tools, with `umount -l` under a running shard. Its health stayed `serving`.

**Cause.** Each operation resolved the directory's path again, and took the empty mount point for the store.

**Fix.** The store keeps the directory open, and compares its device and inode with those of the path before and after each operation, and in each
probe. A difference is an error. Working relative to the descriptor was rejected: a shard would go on confirming blobs in a directory that a restore has replaced.

**Cost.** Two `stat` calls for each operation. A shard whose directory is deleted fails searches, like one that is down.

A list that names the `node.uri` on that disk, as those of `cluster` do, loses the file too. That is how an operator declares a shard lost, and no
node can tell the two apart, so the shard leaves. The manual says to keep the lists elsewhere.

**Tests.** `shard_whose_directory_is_replaced_neither_denies_nor_confirms_files` and `shard_whose_directory_is_replaced_fails_its_health_check`.
