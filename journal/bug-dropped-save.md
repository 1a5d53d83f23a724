# A dropped `save` replaced a later file

- **Found by:** a model that tested the client helpers.
- **Symptom:** A cancelled upload of 768 MiB replaced the 9 bytes that a later `save` had confirmed.
- **Cause:** The `fsync` and the rename were one job of the blocking pool, which outlived the future. `write_to_file` finished its
  batch in the same way.
- **Fix:** A job checks under a lock that its future exists before it renames or writes, and the drop takes that lock. On Linux
  the temporary file has no name until it is complete, so a killed process leaves none.
- **Cost:** A drop can wait for one rename, or for one write of at most 1 MiB to a regular file.
- **Inherent:** With a rename or a write delayed by 1.5 s, the drop waited for it, and a later file stayed intact. A system call cannot
  be withdrawn, so a drop either waits or has a later effect. A drop during the rename or the directory's `fsync` leaves the complete new
  file: restoring the earlier one could overwrite a file that another writer has confirmed meanwhile.
- **Test:** `tests/api/files.rs`: `dropped_save_does_not_replace_a_later_file`, `dropped_write_does_not_change_a_later_file`.
