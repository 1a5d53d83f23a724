# Uploads that fitted nowhere made small uploads fail

Found by a model that tested the operator's tools, and caused by [full-cluster-growth](full-cluster-growth.md). Beside full shards, 3 to 5% of small uploads failed.

**Cause.** A refusal marked a shard as failed for every size, and a marked shard beyond the candidates was never tried.

**Fix.** An upload tries each shard once before it starts to wait. The marks only order them.

**Test.** `upload_tries_a_shard_that_has_refused_a_larger_one`.
