# An incomplete Python `MessageStream` ended cleanly

- **Found by:** a model that tested the clients.
- **Symptom:** Of three readers of a failed stream, one got the error and two the end. An exhausted stream was sent again as an empty,
  complete one. A source that caught the cancellation at the end of its loop had its truncated upload stored.
- **Cause:** A failed stream had the state of a closed one. The check for a used source covered only generators. The source's task could end
  the stream before the task that aborts it ran.
- **Fix:** A failure is a state of its own, which every later read raises. A stream that has ended is refused as a source. A stream is not
  ended once its outer task is cancelled. A relay also closes the stream that it reads.
- **Rust:** `next_message` had the same fault, and now fails again (`next_message_reports_no_end_after_an_error`). As a `Stream`, the type
  still ends after its error, since combinators such as `collect` would otherwise never return.
- **Test:** `crates/tercet-python/tests/test_messages.py`: `test_no_read_of_a_failed_stream_sees_its_end`,
  `test_stream_that_has_ended_is_not_a_source`, `test_source_that_returns_at_the_end_of_its_loop_fails_its_stream`,
  `test_closing_a_relay_closes_the_stream_that_is_its_source`.
