# Gathered reads of a Python stream returned its messages out of order

- **Found by:** a model that reviewed a change to the fix of [upload-starves-loop](../python-threads/upload-starves-loop.md), which caused it.
- **Symptom:** In a `gather` of 300 reads of messages that had arrived, read 256 got message 299.
- **Cause:** The read that had to yield began a new time slice when it was created, so the later ones overtook it.
- **Fix:** The slice ends when the thread has yielded. Until then every new operation yields too.
- **Later:** Waiting reads [have a queue](concurrent-reads.md).
- **Test:** `crates/tercet-python/tests/test_streams.py`: `test_gathered_reads_of_ready_messages_keep_their_order`.
