# A file that was rewritten through `mmap` during its stream arrived mixed

- **Found by:** a model that tested the clients.
- **Symptom:** 0.5 MB of the old version and 104 MB of the new one ended cleanly.
- **Cause:** Only the fault that dirties a mapped page changes the file's times, and the page stays writable until its writeback.
- **First fix:** The [second read](restored-mtime.md) was skipped only for a file whose change time was five minutes old, ten times Linux's
  default age for a writeback, and never for a file in memory, which has none. It recognized those by their support for seals.
- **That failed:** ramfs and an overlay over tmpfs have neither seals nor a writeback. On both, 16,384 old bytes and 64 MiB of new ones
  ended cleanly. A machine that keeps pages dirty for over five minutes had the same hole.
- **Fix:** The library no longer infers that a file is stable. Every file of more than one chunk is read twice, unless the program
  [declares it immutable](../../decisions/streams/declared-files.md). That removed a constant, a flag, a clock and a test of the file system.
- **Rejected:** A longer list of file systems, which would miss the next one. Starting the writeback, which makes every new file wait for the
  disk. A read lease, which tells whether any writer has the file open, but needs its ownership and can send `SIGIO` to the program.
- **Cost:** An old file that is not declared immutable is now read twice too ([figures](../../measurements/files.md)).
- **Test:** `src/stream/file_check.rs`: `old_file_with_unchanged_times_is_read_again`. `tests/api/declarations.rs`:
  `only_a_file_that_is_not_declared_immutable_is_read_again`.
