# A Python `MessageStream` of a closed source ended normally

- **Found by:** a model that tested the fix of [closed-generator-ends-cleanly](closed-generator-ends-cleanly.md).
- **Symptom:** A call that was repeated after `NotExecutedError`, with a new stream of the same generator, imported 0 of 1,000 messages
  and succeeded. So did a generator that `aclosing` had closed. A relay of a stream that was closed ended after about 80 messages.
- **Cause:** The sender checked a generator only after a message. A closed `MessageStream` ends its iteration like a complete one.
- **Fix:** It checks before each message, and asks a `MessageStream` whether it was complete. A second stream of the same generator or
  `MessageStream` raises `ValueError`, because a repetition can begin before the first stream has closed its source.
- **Cost:** Other iterators may be reusable, so they are not checked.
- **Later (K32):** A generator that the program had closed before it created the stream was still sent as complete and empty, because Python
  cannot tell it from an exhausted one: `gi_frame` and `inspect.getgeneratorstate` are the same for both. Both now raise `ValueError` when the
  stream is created. The price is paid by a program that reads a header with `next(generator, None)` and gets none: it must pass `[]`. That error is
  immediate and says so, whereas the other case lost every message in silence. A generator that has only yielded its last item still works.
- **Test:** `crates/tercet-python/tests/test_messages.py`: `test_generator_is_the_source_of_one_stream`,
  `test_stream_is_the_source_of_one_relay`, `test_generator_that_is_closed_before_its_first_message_does_not_look_complete`,
  `test_blocking_generator_that_is_closed_before_its_first_message_does_not_look_complete`,
  `test_relay_of_a_closed_stream_does_not_look_complete`.
