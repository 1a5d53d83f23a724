# Inputs on a lost shard gave `UNAVAILABLE` after 158 s

Found by a model that tested the build cluster. A shard returned with an empty directory and a new key, and `Execute` did not report its
inputs as missing.

**Cause.** The client trusted remembered locations, and resubmitted a failed job with the same ones.

**Fix.** It ignores the location of a shard that has left, and searches for the inputs again before each resubmission.

**Test.** `file_of_two_shards_that_are_down_is_missing_only_once_both_are_removed`.
