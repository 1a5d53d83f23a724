# A gateway that started before the shards stopped all builds

Found by a model that tested the replicas, with moved shards, a listed shard that had never joined, and a paused shard of 0.3.0.

**Cause.** A process that reached no shard created a map from its list, which then merged with the real one. The checksum lacked the URIs, so maps that differed only in those were never exchanged.

**Fix.** A map is created only if every listed shard answers that it has none. The periodic comparison of maps covers their whole content.

**Test.** `client_that_reaches_no_shard_adds_none_to_the_map` and `shard_detects_another_uri_in_a_map_with_its_version`.
