# A `MessageStream` that was passed on after its error arrived empty and complete

- **Found by:** a model that read the library.
- **Symptom:** The receiver got no message and a clean end.
- **Cause:** After an error, the stream replaced its bytes with a new, empty `ByteStream`, which could be sent.
- **Fix:** That stream counts as read, so the call is refused. A failed `ByteStream` repeats its error, and Python refuses both already.
- **Test:** `tests/api/message_streams.rs`: `stream_that_has_returned_its_error_cannot_be_passed_on`.
