# `ByteStream.close()` left a waiting reader suspended

- **Found by:** a model that tested the Python package.
- **Symptom:** Neither the timeout nor the shutdown ended the read. `Call.detach` and a second reader had the same effect.
- **Cause:** The stream was dropped with its only waker, which a second reader also overwrote.
- **Fix:** `PollSlot` polls its value with a waker that wakes every waiter, and wakes them when the value is taken.
- **Test:** `crates/tercet-python/tests/test_cancellation.py`: `test_close_ends_a_read_and_stops_the_sender`,
  `test_detach_ends_a_wait`. `crates/tercet-python/tests/test_streams.py`: `test_two_tasks_can_read_one_stream`.
