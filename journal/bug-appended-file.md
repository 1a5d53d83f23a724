# The stream of a file that was only appended to failed

- **Found by:** a model that tested the fix of [changed-file](bug-changed-file.md).
- **Symptom:** 54 of 13,046 downloads of a log that gained a line every 2 ms failed as "truncated or rewritten".
- **Cause:** A write changes the modification time before the length, and the check at the end saw the state between them.
- **Fix:** If the file has changed, the check first makes the system calls that wait for the inode's lock, and so for that write. It
  runs on the blocking pool.
- **Test:** `tests/api/files.rs`: `append_that_is_under_way_fails_no_stream`.
