# A result that was not cached left the old one after `skip_cache_lookup`

Found by a model that reviewed [brief-full-disk](brief-full-disk.md), which caused it.

**Cause.** The execution succeeded without writing a record.

**Fix.** It replaces the old record with one that is no result, so that the next lookup misses.

**Test.** `result_that_is_not_cached_still_replaces_the_old_one`.
