# A forked child read its parent's buffered messages

- **Found by:** a model that tested the Python package.
- **Symptom:** Both processes got the rest of a batch.
- **Cause:** The batch was a Python object without a check of the process.
- **Fix:** There is no batch; see [the interrupted read](../python-streams/interrupted-read.md).
- **Test:** `crates/tercet-python/tests/test_fork.py`: `test_child_does_not_read_the_messages_of_its_parent`.
