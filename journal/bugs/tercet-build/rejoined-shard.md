# Confirmed outputs were `NOT_FOUND` when a removed shard was listed again

Found by a model that tested the operator's tools, with the scheduler's list changed a second before the gateway's.

**Cause.** Only a shard that had never been listed waited 2 s for its first data, and not even that if all others were full.

**Fix.** The delay starts at every join, and has no exception. The gateway also copies an output that is on no candidate of its own list.

**Test.** `shard_that_returns_to_the_list_gets_no_blob_at_first`.
