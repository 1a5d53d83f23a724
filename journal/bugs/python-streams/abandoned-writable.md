# A `writable()` that had timed out blocked every later one

- **Found by:** a model that tested the clients.
- **Symptom:** The wait on an idle reference never ended.
- **Cause:** Only a waiting task polls an operation. The abandoned one kept its position in the reference's queue of waiters.
- **Fix:** A cancelled or interrupted wait drops the inner future, and the next wait creates another.
- **Test:** `crates/tercet-python/tests/test_cancellation.py`: `test_cancelled_writable_does_not_block_later_ones`.
