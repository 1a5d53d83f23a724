# A shard whose reads stalled stayed `serving`

Found by a model that tested the operator's tools. Each request that needed the shard failed after 120 s, and nothing showed which shard it was.

**Cause.** The probe only writes, and reading its file back would be served from memory.

**Fix.** The shard fails its health check while a `stat` or the read of a record has taken over 15 s.

Requests still take four timeouts of 30 s to fail. Failing all reads while one stalls was rejected: one bad sector would stop the whole shard.

**Test.** `shard_fails_its_health_check_while_a_read_stalls`.
