# A replaced result returned after all shards were restored over their directories

Found by a model that tested the operator's tools. One of three shards was down for the end of an `Execute` with `skip_cache_lookup`, and all were later restored with `cp -a`.

**Cause.** The replacement was confirmed although that shard kept the original file of the old result. `cp` writes into an existing file, so it still passed for the original, and no shard had a later one.

**Fix.** A replacement is repeated until each listed shard that had a copy has answered. Making any restored copy a miss was rejected: moving one of three shards would empty the cache.

At first one attempt had to reach all of them, so a rolling restart failed every replacement, as a model that reviewed the fix found. Each shard now has retries of its own.
It also found that an unmounted shard's error counted as an answer, and that an `Execute` without `skip_cache_lookup` waited 30 s, although it confirms no replacement.

**Cost.** A replacement fails with `UNAVAILABLE` if such a shard goes down after the lookup and stays down for 30 s. It already did if the shard was down earlier.

**A read-only or stalled disk** keeps its old file, and must not stop replacements (K45). A file whose change time is over 30 s after its creation or
modification time now counts as a copy too. A `chown`, `chmod` or hard link of every copy therefore also makes its action run once more.

**Tests.** `restore_in_place_is_a_miss_although_a_shard_was_down_during_the_replacement`, `replacement_fails_while_the_directory_of_a_shard_with_a_copy_is_away`
and `action_does_not_wait_for_a_shard_that_has_its_unusable_record`.
`restore_in_place_is_a_miss_although_a_read_only_shard_has_kept_the_replaced_record` has the read-only disk.
