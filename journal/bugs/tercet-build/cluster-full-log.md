# `tercet-build` panicked if its standard output was on a full disk

Found by a model that tested the operator's tools. `cluster` ended with all its nodes, and a shard did not start.

**Cause.** `println!` panics if the write fails.

**Fix.** The status lines ignore that error.

**Test.** `cluster_and_shard_run_with_their_output_on_a_full_disk`.
