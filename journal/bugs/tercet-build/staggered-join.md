# Lists that were changed 1.8 s apart made confirmed blobs missing

Found by a model that tested the operator's tools. In 1 and 5 of 10 joins, one gateway denied blobs that another had just confirmed on the new shard.

**Cause.** A new shard confirmed nothing for 2 s. That was also the lease on a reading of the list, which left nothing for the 2 s by which the manual lets lists differ.

**Fix.** The delay is the sum, 4 s. A shorter lease was rejected: one slow reading would stop every write.

**Cost.** Writes wait during a gateway's first 4 s instead of 2 s.

**Tests.** `shard_that_returns_to_the_list_gets_no_blob_at_first` and `client_that_starts_confirms_nothing_at_first`.
