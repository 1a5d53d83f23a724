# Deleting one running shard's files left single copies, and then misses

Found by a model that tested the operator's tools. About 190 of 600 blobs were missing once another shard was down.

**Cause.** The shard took an absent file for one that it had never had, so it denied it and started no repair.

**Fix.** The store keeps an 8-byte hash of each file's name in memory. A lookup, a repair or a periodic listing that misses such a file records damage. The listings take at most 1% of the time.

The same tester found that emptying the cache on running shards, as the manual said, leaves results and can bring back replaced ones: a lookup copies a record back from a shard that still has it. No order of deletions avoids that, so the manual now stops the shards first.

**Test.** `files_that_are_deleted_on_one_running_shard_are_repaired_and_not_denied`.
