# The stream of a file that was only appended to failed

- **Found by:** a model that tested the fix of [changed-file](changed-file.md).
- **Symptom:** 54 of 13,046 downloads of a log that gained a line every 2 ms failed as "truncated or rewritten".
- **Cause:** A write changes the modification time before the length, and the check at the end saw the state between them.
- **Fix:** If the metadata shows a rewrite, the check makes the system calls that wait for the inode's lock, and so for that write,
  and reads the metadata again. It runs on the blocking pool.
- **Failed:** Waiting first. Once unchanged files were [checked too](mapped-file.md), an append could begin after the wait: 2 of
  24,393 downloads failed.
- **Test:** `tests/api/files.rs`: `append_that_is_under_way_fails_no_stream`; `src/stream/file_check.rs`:
  `append_fails_no_check_whenever_it_begins`.
