# Overlapping streams of a cloned file each ended cleanly with half of its bytes

- **Found by:** a model that tested the clients.
- **Symptom:** A host answered each download with `try_clone`, `rewind` and `from_file` of one open file. Two downloads that
  overlapped each got about 16 of 32 MiB, and then end-of-file.
- **Cause:** Clones share one position. The check at the end took an unchanged file with fewer bytes than its length for a virtual one.
- **Fix:** The stream reads at an offset of its own. After each read it advances the shared position, and fails if the two differ.
- **Rejected:** Leaving the position alone, which would let both streams succeed. A program that streams a growing log from clones
  would then get its earlier bytes again. Moving it only at the end, which can come between another thread's `rewind` and
  `from_file`: overlaps would work, except for a rare empty stream. Comparing positions after a plain `read`, which another
  thread's read can make equal again.
- **Remains:** The position at the call of `from_file` is the program's choice, even if another thread has just moved it. With three
  overlapping downloads at a time, a model that tested the fix saw about 29,000 of 30,000 fail, and 3 start late without an error.
  Only a descriptor for each stream excludes that, and `from_file` cannot see where the program had meant it to start. If the first stream reads
  between the `rewind` and the second `from_file`, the library sees exactly the calls of the program that streams a growing log, so no rule serves both. This is K415.
- **Cost:** One `lseek` for each chunk.
- **Test:** `tests/api/files.rs`: `stream_fails_if_a_clone_of_its_file_moves_the_position`,
  `stream_of_a_cloned_file_continues_where_the_previous_one_ended`.
