# `shutdown_asyncgens` truncated a `MessageStream` without an error

- **Found by:** a model that tested the clients.
- **Symptom:** The reader got a normal end after 656 of 100,000 messages.
- **Cause:** A generator that was closed between two messages raises `StopAsyncIteration`, like one that has ended.
- **Fix:** The sender checks that a generator still has its frame before it asks for the next message.
- **Test:** `crates/tercet-python/tests/test_messages.py`: `test_source_that_the_event_loop_closes_does_not_look_complete`.
