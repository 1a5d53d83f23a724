# A Python `ByteStream` that had been iterated was sent empty

- **Found by:** a model that tested the clients.
- **Symptom:** An upload of 0 of 100,000 bytes succeeded.
- **Cause:** Reading whole chunks left no trace in the stream.
- **Fix:** The first read marks it, and sending it then raises `ValueError`.
- **Test:** `crates/tercet-python/tests/test_streams.py`: `test_stream_that_was_read_is_not_sent`.
