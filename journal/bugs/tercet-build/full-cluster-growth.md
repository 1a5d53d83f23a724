# Empty shards did not repair a full cluster

Found by a model that reviewed [search-asks-every-shard](search-asks-every-shard.md), which caused it. With four full shards and four empty
ones, 6% of the uploads failed.

**Cause.** A file could go only to its three candidates.

**Fix.** A writer skips shards whose disks refuse it. Each of those tells its subscribers first, so that one which cannot reach the later
shard knows that it can hold the file.

**Test.** `files_go_beyond_candidates_whose_disks_refuse_them`.
