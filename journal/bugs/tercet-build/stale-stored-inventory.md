# A gateway that started while a shard was down missed its latest misplaced files

Found by a model that reviewed [search-asks-every-shard](search-asks-every-shard.md). Blobs that were uploaded during a join were
`NOT_FOUND`, and a replaced result returned after the restore of its three candidates.

**Cause.** Other shards stored only the result of a shard's scan, and an upload's shard was checked against the list only at its start.

**Fix.** Inventories are no longer stored, so such a gateway fails the search. A gateway also copies an upload that has ended on no candidate.

Storing the inventory again before each acknowledgement was tried first. It fixed the uploads, but the copies can be restored from a backup
like any file, and the older result then still returned.

**Cost.** A shard that is down when a gateway starts fails all of its searches for absent keys, until it returns or leaves the list.

**Tests.** `client_that_starts_while_a_shard_is_down_does_not_report_its_files_as_missing` and `upload_during_which_shards_join_ends_on_a_candidate`.
