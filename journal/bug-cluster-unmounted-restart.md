# Under `cluster`, a shard whose disk was unmounted counted as removed

Found by a model that tested the operator's tools. A third of the confirmed blobs were `NOT_FOUND`, and stayed unavailable after the disk's return.

**Cause.** The lists name each shard's own `node.uri`, which disappeared with the disk, and a deleted file removes its node. If the shard then ended,
`cluster` started a new one, with another key, in the empty mount point.

**Fix.** A list remembers the mount of each file's directory. An absent file counts as deleted only if its nearest existing directory is on that mount, or its directory
has other listed files. Otherwise its node stays. `cluster` applies the same test before a restart, and tries again every second.

Fixing the members at the start of `cluster` was rejected: a shard whose files are deleted could no longer start again as a new one.

**Cost.** To give up an unmounted disk, restart `cluster`, or the gateways and schedulers that list a file on it. A `cluster` that starts without the disk sees an
empty directory, and starts a new shard there.

**Tests.** `list_keeps_a_node_whose_disk_is_unmounted`, `list_follows_a_directory_that_is_mounted_anew` and `cluster_restarts_a_shard_only_once_its_disk_is_back`.
