# `ByteWriter.abort` was ignored during a write

- **Found by:** a model that tested the Python package.
- **Symptom:** The receiver got end-of-file after 100 of 200 MiB.
- **Cause:** A write took the writer out of its slot, `abort` cleared the empty slot, and the write put the writer back.
- **Fix:** The writer stays in its slot, and a flag excludes a second write. Clearing a `PollSlot` wakes whatever waits on it.
- **Test:** `crates/tercet-python/tests/test_cancellation.py`: `test_abort_during_a_write_fails_the_stream`.
