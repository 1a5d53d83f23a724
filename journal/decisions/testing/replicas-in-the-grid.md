# No replica set in the grid

**Conclusion.** The seed chooses every host, so the grid has no use for a `ReplicaSet`.

`ReplicaSet` was meant to replace the pools of both tercet-build and the grid. The grid has three candidates, and none is a set of
interchangeable hosts. This follows from the code; no variant was built.

| Candidate | Why it stays |
|---|---|
| A scheduler's links | The plan names the worker and the shards of each job, so that every system gets the same load, and an object exists on one shard. Each link is a `Reconnecting::from_fn`, which follows the address changes of a fault plan. A set would serve only as a map of those handles. |
| The worker of a reissued job | It is drawn from the job's seed, among the healthy workers. `choose_by_load` is not seeded, and `call_idempotent` would repeat the job before the first attempt's gifts are revoked. |
| The LRU pool of the gRPC baseline | It holds tonic's connections. |
