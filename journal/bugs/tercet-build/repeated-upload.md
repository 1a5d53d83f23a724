# A failed second upload hid a confirmed blob

Found by a model that tested the replicas. With one of two shards down, searches for a stored blob failed with `UNAVAILABLE` after another upload of it.

**Cause.** Each upload marked the blob as unconfirmed until it had stored a second copy.

**Fix.** Only the upload of a blob that the shard lacks sets the mark. A repeated upload costs one more search of the disk.

**Test.** `confirmed_blob_is_found_after_a_second_upload_has_failed`.
