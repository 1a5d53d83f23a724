# A `save` into a removed directory never ended

- **Found by:** a model that tested blobs in a bind mount.
- **Cause:** `NotFound` was taken for a race with another fetch's clean-up, and repeated without a limit.
- **Fix:** The failure to create the partial directory is final. Only its later disappearance is repeated.
- **Test:** `save_into_a_removed_directory_that_still_has_a_path_fails`.
