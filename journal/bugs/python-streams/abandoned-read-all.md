# An abandoned `read_all` or `save` could not be stopped

- **Found by:** a model that tested the Python package.
- **Symptom:** The reader grew by 470 MiB in 10 s after `close`. An abandoned `save` later replaced its file.
- **Cause:** Both moved the stream to a task that nothing ended.
- **Fix:** The task polls its work in a slot, which `close` and the drop of the operation clear. Cancelling a wait for `save` does
  too, since a traceback can keep the operation.
- **Cost:** A program must keep or await the operation of `save`.
- **Test:** `crates/tercet-python/tests/test_cancellation.py`: `test_close_ends_a_read_and_stops_the_sender`,
  `test_dropped_read_all_stops_the_sender`, `test_cancelled_save_does_not_replace_a_later_file`.
