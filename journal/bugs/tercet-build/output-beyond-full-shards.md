# Actions failed in a large full cluster although empty shards had joined

Found by a model that tested the operator's tools; [full-cluster-growth](full-cluster-growth.md) covered only the gateway's writes. With 80 full
shards and 2 empty ones, a third of the actions failed with `RESOURCE_EXHAUSTED`.

**Cause.** After a refusal, a worker got one random shard for each retry, which reaches 35 shards in 30 s.

**Fix.** The worker tells the scheduler the size of its largest remaining output. The scheduler asks the shards in random order, each once, until one has that space.

**Test.** `refused_output_goes_directly_to_a_shard_with_space`.
