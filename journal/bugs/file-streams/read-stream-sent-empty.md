# A stream that had been read was sent as an empty one

- **Found by:** a model that tested the client helpers.
- **Symptom:** A program hashed a stream and then uploaded it. The host stored 0 bytes, and the call succeeded.
- **Cause:** Only a read that left a part of a chunk was noticed.
- **Fix:** A local stream that has returned any bytes cannot be sent.
- **Test:** `tests/api/streams.rs`: `stream_that_was_read_cannot_be_sent`.
