# A concurrent change of the map brought back a moved shard's old URI

Found by a model that read the code.

**Cause.** Of two changes of one entry, a mark as down wins, with the URI that its author knew. Each list was applied only once.

**Fix.** A list offers its URI again while the map's does not reach that shard.

**Test.** `list_restores_the_uri_of_a_shard_that_a_concurrent_change_has_replaced`.
