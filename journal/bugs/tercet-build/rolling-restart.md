# A rolling restart of shards failed every search for a new blob

Found by a model that tested the operator's tools. No shard was away for over 11 s, and `FindMissingBlobs` failed after 30 s.

**Cause.** Each attempt of a search needed all its shards at once, because it kept only the blobs that earlier attempts had found.

**Fix.** A search keeps every answer. A blob that was confirmed before the search began stays where it is, so an earlier denial holds.

**Test.** `search_keeps_each_answer_while_shards_restart_in_turn`.
