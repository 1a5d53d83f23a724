# A file that was rewritten through `mmap` during its stream arrived mixed

- **Found by:** a model that tested the clients.
- **Symptom:** 0.5 MB of the old version and 104 MB of the new one ended cleanly.
- **Cause:** Only the fault that dirties a mapped page changes the file's times, and the page stays writable until its writeback.
- **Fix:** The [second read](restored-mtime.md) is skipped only for a file whose change time is five minutes old, ten times Linux's
  default age for a writeback, and never for a file in memory, which has none. That also covers two writes in one tick of a coarse clock.
- **Rejected:** Starting the writeback, which makes every new file wait for the disk. A read lease, which tells whether any writer
  has the file open, but needs its ownership and can send `SIGIO` to the program.
- **Cost:** A second read of every recent file, usually from the page cache.
- **Remains:** A machine that keeps pages dirty for over five minutes.
- **Test:** `src/stream/file_check.rs`: `unchanged_times_are_trusted_only_after_a_writeback`.
