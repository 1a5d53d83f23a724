# A build fails while one shard is down

A cost of [missing-during-restart](missing-during-restart.md), measured by a model that reviewed it. It is open.

**Cause.** Each blob has one copy. Bazel calls `FindMissingBlobs` before it uploads anything, and stops unless every digest is either present or missing.

**Why it stays.** For a blob whose only copy is on the shard that is down, each answer fails:

| Answer | Result |
|---|---|
| Present | The action cannot read its input, and fails with `UNAVAILABLE`. |
| Missing, here or as a `MISSING` violation | Bazel uploads it, and the build continues. But a confirmed blob is reported as missing, and a client that has no copy, as of a remote action's output, concludes that it is lost. |
| `UNAVAILABLE` | The build fails, and no answer is wrong. |

A gateway also cannot tell such a blob from a new one without a statement of that shard ([cut-off-gateway](cut-off-gateway.md)).
A second copy of each blob, with a majority of candidates for a miss, would keep builds running. It is wrong if one shard is down and another was restored
from a backup, and for every blob of an earlier release, so it needs repair and migration as well.

Removing the shard's URI file declares its blobs lost, and builds continue within a second.

**Test.** `new_blob_is_missing_while_one_of_its_candidates_is_down` is expected to fail.
