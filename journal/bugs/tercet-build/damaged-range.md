# A range of a blob that was damaged during its download was returned as right

- **Found by:** a model that read the code behind the promises of docs/streams.md, before the release.
- **Symptom:** A read from offset 1 of a blob that was overwritten after the shard's verification ended without an error.
- **Cause:** The store had begun to declare its blobs immutable, because receivers check the digest. They can do that only for a whole blob. The store
  also opened the path again after the verification, and after a wait for descriptors.
- **Fix:** A range is sent from the descriptor that was verified, with the check of a file that may change. Whole blobs are sent as immutable.
- **Test:** `src/store.rs`: `range_fails_if_its_blob_is_damaged_after_the_verification`.
