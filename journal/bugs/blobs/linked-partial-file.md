# A later `save` truncated a confirmed file through a second link

- **Found by:** a model that tested blobs with `cp -al`, and with power losses on ext4 without a journal.
- **Cause:** A data file was continued whatever its link count, and the rename synchronized only the destination's directory.
- **Fix:** A data or tree file with another link is replaced, as is one that is the destination. A commit synchronizes both directories.
- **Cost:** One more `fsync` for each save. After `cp -al`, an interrupted fetch starts again.
- **Test:** `save_into_a_linked_copy_of_a_directory_leaves_the_original_file`; `check_durability` in `tests/disk_faults`.
