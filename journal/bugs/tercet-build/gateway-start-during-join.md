# A gateway that started with a new shard confirmed blobs that other gateways denied

Found by a model that tested the operator's tools, with two lists changed 0.9 s apart.

**Cause.** The delay of 2 s applied only to shards that joined after the start. A job's output was also confirmed on a shard within its delay.

**Fix.** Every initial member has the delay, and the gateway copies an output that is on such a shard.

**Cost.** Writes wait during a gateway's first 2 s.

**Test.** `client_that_starts_confirms_nothing_at_first`.
