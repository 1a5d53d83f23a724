# A handler saw no cancellation before its first `await`

- **Found by:** a model that tested the core.
- **Symptom:** A handler that computed and checked `is_cancelled()` each millisecond ran for 6 s, although its call timed out after 1 s.
- **Cause:** Its `Context` was registered with the partition only when its first poll ended.
- **Fix:** It is registered when it is created.
- **Cost:** One more lock for each call of a method that takes a `Context`.
- **Test:** `tests/api/deadlines.rs`: `handler_sees_its_cancellation_before_its_first_wait`.
