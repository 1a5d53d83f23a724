# A crash after `save` lost the new file and the earlier one

- **Found by:** a model that reviewed the fix of [dropped-save](dropped-save.md).
- **Symptom:** On ext4 without a journal, a copy of the disk that was taken after `save` had returned had no file at that path once
  `e2fsck` had run. With a journal it had the new one.
- **Cause:** The file got its name after its `fsync`, so its link count on disk was 0. The directory's `fsync` does not write it.
- **Fix:** The file's last synchronization is between its link and the rename. A drop meanwhile removes the temporary name.
- **Cost:** A process that is killed during it leaves the temporary file. At most 1 MiB is still unsynchronized then.
- **Test:** `src/stream/save.rs`: `link_count_is_synchronized_before_the_earlier_file_is_replaced`.
