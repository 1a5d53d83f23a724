# A file that `cp -p` rewrote during its stream arrived mixed

- **Found by:** a model that tested the fix of [changed-file](bug-changed-file.md).
- **Symptom:** With equal lengths and modification times, as reproducible builds have, a mix of two versions ended cleanly.
- **Cause:** The check compared only what a writer can restore.
- **Fix:** A new change time also makes it compare the first 512 bytes. That time alone proves nothing: a rename advances it.
- **Remains:** Such a rewrite that keeps those bytes is not noticed. Only a hash and a second read of the whole file could tell it from
  a rename, and that read could outlast the stream's timeout.
- **Test:** `tests/api/files.rs`: `rewrite_that_restores_the_modification_time_fails_a_stream_and_a_rename_does_not`.
