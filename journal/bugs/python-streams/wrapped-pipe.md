# After Ctrl-C, the truncated stream of a wrapped pipe was complete

- **Found by:** a model that reviewed a change to the fix of [python-interrupted-upload](python-interrupted-upload.md), which caused it.
- **Symptom:** A `MessageStream` read a pipe through a progress counter without `fileno`. After Ctrl-C the host committed 21 of 1,000 rows.
- **Cause:** A file object without a descriptor never counted as a pipe.
- **Fix:** It counts as one unless it can seek.
- **Cost:** A member of a streamed `tarfile` also fails at its end after SIGINT, even if the archive is a regular file.
- **Test:** `crates/tercet-python/tests/test_interrupted_pipe.py`: the cases `wrapped` of `test_pipe_that_ends_after_an_interrupt_fails_its_stream`.
