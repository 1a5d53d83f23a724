# After `chgrp`, the host of a large persistent blob did not start

- **Found by:** models that tested blobs and deployments.
- **Cause:** The tree's checksum includes the file's change time, so the loader hashed the file again, and exceeded `call_timeout`.
- **Fix:** The tree file also stores that time. If nothing else differs, the blob is hosted at once and hashed on a thread. Its calls wait, and report progress.
  Release 0.4.0 reads the longer file too, since its checksum covers all that follows the header.
- **Rejected:** Ignoring the change time. `cp -p` of a file with the same length and modification time, as in reproducible builds, changes exactly the metadata that a `chgrp` to the
  same group does. The blob would announce a wrong hash, and only a read of every byte excludes that.
- **Remains:** That one read, which is K416.
- **Test:** `tree_of_a_file_with_a_new_change_time_is_renewed_after_the_blob_is_hosted`, `overwrite_that_restores_the_modification_time_gets_its_own_hash`.
