# Shards that were listed again denied blobs, and brought back replaced results

Found by a model that tested the replicas. Another found the second cause in the journal.

**Cause.** They had missed the map without them, so their candidates looked unchanged. And only the gateway's clock ordered a result after theirs.

**Fix.** A shard compares the entries' generations, which show each change that it has missed. A record's version starts with the map's epoch; see [the rules](../../decisions/applications/shard-map-proofs.md).

**Test.** `abandoned_shards_that_return_neither_deny_a_blob_nor_bring_back_a_record`.
