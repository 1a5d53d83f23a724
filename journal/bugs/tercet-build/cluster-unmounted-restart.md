# Under `cluster`, a shard whose disk was unmounted counted as removed

Found by a model that tested the operator's tools. A third of the confirmed blobs were `NOT_FOUND`, and stayed unavailable after the disk's return.

**Cause.** The lists name each shard's own `node.uri`, which disappeared with the disk, and a deleted file removes its node. If the shard then ended,
`cluster` started a new one, with another key, in the empty mount point.

**Fix.** A list remembers the mount of each file's directory. An absent file counts as deleted only if its nearest existing directory is on that mount, or its directory
has other listed files. Otherwise its node stays. `cluster` applies the same test before a restart, and tries again every second.

Fixing the members at the start of `cluster` was rejected: a shard whose files are deleted could no longer start again as a new one.

A model that reviewed the fix found three gaps. A dangling link in a list now counts as unreadable, not as deleted, unless it is new and hidden, like an editor's lock file
(`client_confirms_writes_while_its_list_has_the_lock_file_of_an_editor`). A node whose disk is unmounted during its start ends before it writes its URI.
An unmounted directory that has only a node's own `node.uri` no longer stops writes to other shards.

**Open.** If a node's directory is a link to another disk, deleting it looks like an unmount. Resolving the link instead would take the unmount of the link's own disk for a deletion.
`cluster_restarts_a_shard_whose_link_to_another_disk_is_deleted` is expected to fail.

**Cost.** To give up an unmounted disk, restart `cluster`, or the gateways and schedulers that list a file on it. A `cluster` that starts without the disk sees an
empty directory, and starts a new shard there.

**Tests.** Those of `tests/cluster/mounts.rs`, and `client_reports_no_miss_while_the_target_of_a_linked_uri_file_is_absent`.
