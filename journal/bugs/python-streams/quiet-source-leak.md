# A quiet blocking source of a `MessageStream` was never closed

- **Found by:** a model that tested the Python package.
- **Symptom:** 200 closed streams left 200 sources and threads.
- **Cause:** The source's thread learned of the close only from its next message.
- **Fix:** A second thread waits for the close, gives the first 0.5 s, and then closes the iterator. A generator that is running
  refuses `close`, so it still ends at its next `yield`.
- **Cost:** One more thread for each blocking iterator that has `close` and is no generator.
- **Test:** `crates/tercet-python/tests/test_messages.py`: `test_closing_the_stream_closes_a_blocking_source_that_waits`.
- **Open:** `test_closing_the_stream_closes_a_generator_that_waits` is expected to fail. CPython has no way to close such a
  generator. These were tried on 3.11 and 3.15, with generators that were blocked in `Event.wait`, `Queue.get`, `sleep` and `recv`:
  - `close`, `throw` and clearing the frame all raise, because the generator is executing.
  - `PyThreadState_SetAsyncExc` with a signal to the thread woke none of them on 3.11, and only `sleep` and `recv` on 3.15. It can
    also raise inside a `finally` block or while a lock is held.
