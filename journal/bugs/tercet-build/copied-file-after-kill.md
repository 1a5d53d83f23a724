# Files that were copied into a killed shard were reported missing after its restart

Found by a model that tested the operator's tools. With 16 shards, a blob was `NOT_FOUND` after 6 of 10 restarts, although `tercet ping` had succeeded.

**Cause.** A gateway that has not noticed the restart relies on the previous process's reports of misplaced files until their lease ends, up to 3 s later.
The new process delayed its confirmations until then, but not its start, which is what confirms a copied file.

**Fix.** The shard publishes its URI, and prints that it serves, only once those leases have ended. It binds its port first, so that no other process takes it.

**Cost.** In a cluster of more than three shards, reads from a restarted shard wait 3 s longer. Writes already did.

**Test.** `restarted_shard_serves_only_after_the_leases_of_its_previous_process`.
