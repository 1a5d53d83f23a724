# A gateway that was paused while shards left and returned reported confirmed blobs as missing

Found by a model that reviewed [search-asks-every-shard](search-asks-every-shard.md), which caused it. One shard had died during the pause.

**Cause.** The gateway never saw the shorter list, and kept that shard's inventory from before it.

**Fix.** After 2 s without a check of its list, a gateway forgets all inventories. The leases of
[cut-off-gateway](cut-off-gateway.md) have since replaced that rule.

**Cost.** Each shard then scans again, and one that is down can hold any key.

**Test.** `client_that_was_paused_forgets_what_a_dead_shard_held`.
