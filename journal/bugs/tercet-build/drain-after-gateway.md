# A paused gateway made each shard's stop take 21 s instead of 11 s

Found by a model that reviewed [search-asks-every-shard](search-asks-every-shard.md), which caused it.

**Cause.** The drain ends the gateway's pending call, and the shutdown then waited its whole timeout for that reply's acknowledgement.

**Fix.** A node without calls or streams in progress gives its shutdown 1 s.

**Test.** `shard_stops_after_one_timeout_beside_a_paused_client`.
