# A replaced action result returned when every shard was restored

A limit of [stale-result](stale-result.md), listed by the model that made that fix.

**Cause.** No shard had the replacement any more, and nothing distinguished a restored file from the one that its shard had written.

**Fix.** A record's file contains its own inode number and creation time, which no copy preserves. A lookup is a miss unless some shard has the
original file of the highest version. A gateway also remembers the highest version of its last 262,144 keys, and takes a lower one for a miss.

**Cost.** Moving all of a record's shards to other disks makes it a miss once, since a move looks like a restore. The versions take about 30 MB at most.

**Open.** The older result still returns at a gateway that has not seen the replacement, if every shard that stored it is rolled back to a disk's
snapshot or a record of 0.2.0, or is removed while a shard with the older one is listed again. No fix is possible inside the cluster: every byte and
inode that the gateway can read is then that of a cluster in which the replacement was never written, and there the older result is the right answer.
The manual has the operator delete such a shard's records. `new_client_does_not_return_the_record_of_a_snapshot` is expected to fail.

For file systems without creation times, see [restored-inode](restored-inode.md).

**Tests.** `replaced_record_does_not_return_when_every_shard_is_restored`, `copied_record_is_found_while_a_shard_has_the_original_or_after_another_write` and
`client_that_has_seen_a_replacement_does_not_return_the_record_of_a_snapshot`.
