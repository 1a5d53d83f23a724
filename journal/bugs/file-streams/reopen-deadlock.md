# Saves of immutable files timed out when descriptors were scarce

- **Found by:** a model that read the code behind the promises of docs/streams.md, before the release.
- **Symptom:** With `ulimit -n 120`, a peer downloaded 240 immutable files and relayed each to a `save` on the same host. 232 saves
  failed after 30 s without progress.
- **Cause:** A closed immutable file needed a permit of its peer's share for each read. The saves held that whole share, and waited for
  those reads. The exemption of one call did not apply, since a read belongs to no call.
- **Fix:** A read that gets no permit at once uses a second semaphore, of a sixteenth of the limit. Its permits are held for one read only,
  so no cycle of waits includes them.
- **Rejected:** Reads without a permit. Any number of streams can be between their `open` and their read.
- **Test:** `tests/descriptors.rs`: `copy_immutable_files`.
