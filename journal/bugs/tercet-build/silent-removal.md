# Replacing shards lost confirmed blobs

Found by a model that tested the replicas. One restart during the replacement of three shards lost 14,901 of 16,000 blobs. A partition, a takeover, a full destination or a list that lacked two files for 1.5 s had the same effect.

**Cause.** Any number of removed shards counted as copied or lost once a single call to them had failed. A search took those that it had not asked yet for silent too, so
it missed blobs during a replacement without any fault. The manual's condition for stopping a shard also held before its removal had begun.

**Fix.** A removed shard is a holder until a completed repair or `tercet-build abandon` releases it; see [the rules](../../decisions/applications/shard-map-proofs.md), with their costs.

**Test.** `removed_shards_keep_their_files_until_the_others_have_stored_them` and `file_of_two_shards_that_are_down_is_missing_only_once_both_are_abandoned`.
