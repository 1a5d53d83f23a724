# One upload stopped every `async def` method of a Python host

- **Found by:** a model that tested the clients.
- **Symptom:** While a handler compressed the chunks of a faster upload, other callers' calls timed out after 30 s.
- **Cause:** The node refills a stream from its own thread, so each `await` was ready and the task never returned to the event loop.
  Writes and `writable` did the same. Message streams yielded after 256 messages, however long those took.
- **Fix:** All of them yield after 5 ms or 256 operations without an iteration of the event loop. A read or write yields before it has any effect.
- **Failed attempt:** A write first yielded afterwards. A timeout there made a program repeat it, as a model that tested the fix found.
  Measuring from the last yield made every poll with `asyncio.timeout(0)` fail (`test_poll_gets_a_chunk_that_is_ready`).
- **Cost:** Up to one more iteration of the event loop for each 5 ms.
- **Test:** `crates/tercet-python/tests/test_streams.py`: `test_loop_over_ready_operations_lets_other_tasks_run`,
  `test_slow_source_that_never_waits_lets_other_tasks_run`, `test_write_that_raises_a_timeout_has_written_nothing`.
