# A file that was rewritten during its stream arrived mixed

- **Found by:** a model that tested the fix of [changed-file](changed-file.md).
- **Symptom:** With equal lengths and modification times, as `cp -p` and reproducible builds give, a mix of two versions ended cleanly.
  So did a rewrite that lengthened the file and kept its start.
- **Cause:** The check compared only what a writer can restore, and later also the first 512 bytes.
- **Fix:** The reader hashes what it sends (XXH3). If the length or either time has changed at the end, it reads the same range again
  and compares the hashes. It also does so where a write [need not change the times](mapped-file.md).
  Meanwhile it reports the stream as queued, so a long second read causes no timeout.
- **Rejected:** Failing on any new change time: a rename, a link, `chmod` and `unlink` advance it, and a log is appended to. CRC-32,
  which is blind to a change of a block that ends in its own CRC. A second read of every file, which doubles the disk reads of a large one.
- **Cost:** A hash of every file, and a second read of a new, renamed or growing one. That read took 0.11 to 0.15 s of CPU for each GB
  (200 MB in the page cache, four pairs of runs).
- **Remains:** If a task copies the file's stream to a pipe, the pipe's stream does not learn of the second read, and times out if that
  takes longer than its timeout. `slow_second_read_behind_a_pipe_does_not_time_out` is expected to fail.
- **Test:** `tests/api/files.rs`: `change_of_any_byte_that_was_read_fails_a_stream_whatever_the_metadata_shows`,
  `link_mode_removal_and_append_fail_no_stream`, `slow_second_read_of_a_renamed_file_does_not_time_out`;
  `tests/isolation/streams.rs`: `second_reads_of_files_keep_no_buffers_between_their_jobs`.
