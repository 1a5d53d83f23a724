# A gateway that started while a shard was down missed its latest misplaced files

Found by a model that reviewed [bug-search-asks-every-shard.md](bug-search-asks-every-shard.md). Blobs that were uploaded during a join were
`NOT_FOUND`, and a replaced result returned after the restore of its three candidates.

**Cause.** Other shards stored only the result of a shard's scan, and an upload's shard was checked against the list only at its start.

**Fix.** A gateway stores the inventory again before it acknowledges a new file, and copies an upload that has ended on no candidate.

**Tests.** `client_that_starts_while_a_shard_is_down_knows_its_latest_misplaced_file` and `upload_during_which_shards_join_ends_on_a_candidate`.
