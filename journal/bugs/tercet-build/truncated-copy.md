# A truncated copy was never replaced

Found by a model that tested the replicas. With another shard down, 58 of 110 such blobs were `NOT_FOUND`.

**Cause.** A file's name lacks its size, so another size was taken for another blob.

**Fix.** The shard hashes such a file. If it does not match its name, it is removed and repaired like a corrupt one. A request with a wrong size now costs that pass.

**Test.** `corrupt_copy_is_replaced_from_the_other`.
