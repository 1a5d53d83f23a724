# Large outputs waited for one another

Found by a model that tested the replicas. An action with 300 identical outputs of 1 MiB took 31 s, and one with different outputs 12 s, on a busy machine.

**Cause.** A shard saved each pull to a path with six digits of its hash. Saves to one path run in turn, and displace one that has stalled.

**Fix.** The path has the whole hash, and a worker uploads each digest of a job once. A pull that release 0.4.0 has begun starts again.

**Test.** `identical_outputs_are_uploaded_once` and `pull_does_not_displace_another_whose_hash_has_the_same_prefix`.
