# A replaced result returned when the shards with restored copies of its replacement left

Found by a model that read the code.

**Cause.** A repair does not copy a restored record. It only made lookups ask its shard, which ends with that shard's removal.

**Fix.** A candidate that learns of a later restored record discards its own, so the lookup is a miss.

**Test.** `replaced_record_does_not_return_when_shards_with_restored_copies_of_its_replacement_leave`.
