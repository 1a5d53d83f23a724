# A shard's takeover failed the gateway's reads

Found by a model that tested the replicas: 113 of 1,041 reads failed in 46 takeovers.

**Cause.** The gateway passed on the error of a broken stream.

**Fix.** It opens any copy at the offset that it has reached, and verifies the whole content. A read that starts at an offset has no digest to verify its parts, so it still fails (K561).

**Test.** `read_continues_after_its_shard_has_restarted`.
