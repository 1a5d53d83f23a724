# A shutdown failed the small uploads whose saves were queued

- **Found by:** a model that tested the fix of [small blobs](small-blob-path.md).
- **Symptom:** 55 of 100 uploads of 200 KB failed with `ShuttingDown`, a second after their calls. With release 0.4.0 all succeed.
- **Cause:** A save opens its blob only once it has a permit and the lock, and a stopping node refused that call.
- **Fix:** A save that has waited for 50 ms calls `get_description`, which marks the reference of a small blob as a transfer.
- **Remains:** A large blob's ranges use another reference, so its queued save still fails, as in release 0.4.0, which is K543.
- **Cost:** One more call for each queued save.
- **Test:** `shutdown_of_an_uploader_waits_for_a_small_upload_whose_save_is_queued`.
