# A gateway that started while a shard was down missed its latest misplaced files

Found by a model that reviewed [bug-search-asks-every-shard.md](bug-search-asks-every-shard.md). Blobs that were uploaded during a join were
`NOT_FOUND`, and a replaced result returned after the restore of its three candidates.

**Cause.** Other shards stored only the result of a shard's scan, and an upload's shard was checked against the list only at its start.

**Fix.** A gateway stores the inventory again before it acknowledges a new file, and copies an upload that has ended on no candidate.

**Open.** The older result still returns at a new gateway if the copies of the inventory are restored too. All that it can reach is then
exactly the cluster of the backup, with that shard down. Only failing the lookups of 16 keys in N instead of 3 would avoid it, which below 17
shards is all of them. It is a case of the limit in [bug-stale-result.md](bug-stale-result.md).

**Tests.** `client_that_starts_while_a_shard_is_down_knows_its_latest_misplaced_file` and `upload_during_which_shards_join_ends_on_a_candidate`.
