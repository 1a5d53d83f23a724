# A dropped `save` replaced a later file

- **Found by:** a model that tested the client helpers.
- **Symptom:** A cancelled upload of 768 MiB replaced the 9 bytes that a later `save` had confirmed.
- **Cause:** The `fsync` and the rename were one job of the blocking pool, which outlived the future. `write_to_file` finished its
  batch in the same way.
- **Fix:** A job checks under a lock that its future exists before it renames or writes, and the drop takes that lock. On Linux
  the temporary file has no name until it is complete, so a killed process leaves none.
- **Cost:** A drop can wait for one rename, or for one write of at most 1 MiB to a regular file.
- **Inherent:** A `save` that is dropped after its rename has begun leaves the complete new file. A result of `Ok` needs the rename and
  then the directory's `fsync`, in that order. If the future is pending at any time in between, it can be dropped there. That leaves:
  - Both system calls inside the last poll. They took 8 ms in the median and up to 35 ms (300 runs, ext4), and on a stalled disk they
    never return. Handlers share their thread with the node, so each `save` would stop every peer's calls for that long.
    `block_in_place` does not help: it panics on a current-thread runtime, and elsewhere still blocks the task that polls the handler.
  - Restoring the earlier file on a drop. No system call renames only if the target is still a given file, so this can overwrite a
    file that another writer has confirmed. A reader may also have seen the new file already, and have confirmed it to someone.
  - Exchanging the two names (`RENAME_EXCHANGE`), and exchanging them back on a drop. That is the same restoration, with the same two faults.

  This is K30, and it is a limit. The drop therefore waits for a rename that is under way, and changes nothing afterwards. Python's cancellation can be delayed, so
  [there it is exact](../python-streams/cancelled-save-outcome.md).
  `prepare_save` and the blocking `PreparedSave::commit` have no such moment. `save` cannot be built that way, for the first reason above.
- **Test:** `tests/api/files.rs`: `prepared_save_changes_its_path_only_at_its_commit`, `dropped_save_does_not_replace_a_later_file`, `dropped_write_does_not_change_a_later_file`.
  `save_that_is_dropped_after_its_last_job_leaves_the_earlier_file` is expected to fail.
