# `await anext(byte_stream, None)` never returned

- **Found by:** a model that tested the Python package.
- **Symptom:** No chunk and no timeout.
- **Cause:** `anext` with a default calls `__await__` for each step and discards the iterator, whose `finally` removed the task's
  wake-up.
- **Fix:** The iterator has no state. The wake-up belongs to the asyncio future on which the task waits.
- **Test:** `crates/tercet-python/tests/test_streams.py`: `test_anext_with_a_default_waits_for_a_chunk`.
