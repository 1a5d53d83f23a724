# One failed restart ended the whole cluster

Found by a model that tested the build cluster. `cluster` exited when a busy worker, or a shard with a full disk, was killed.

**Cause.** The first failed start ended the supervision. A process that the worker was starting still held the directory's lock. A shard
had to rewrite its unchanged URI files, and `cluster` the PID file.

**Fix.** Each process is supervised separately, and a failed start is repeated every second. A node waits 2 s for the lock, and writes a
URI file only if it has changed. A shard also starts on a read-only disk. One unreadable URI file no longer stops other nodes from joining.

**Tests.** `cluster_repeats_a_restart_that_fails`, `restart_does_not_write_the_uri_files` and
`unreadable_uri_file_keeps_its_member_and_lets_others_join`.
