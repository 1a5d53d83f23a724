# A nested call's result stream ignored the handler's cancellation

- **Found by:** a model that tested the client helpers.
- **Symptom:** A handler without a deadline read a stalled download for ever, after its own call had timed out.
- **Cause:** The stream inherits the absent timeout, and the cancellation reached only a pending `Call`.
- **Fix:** The streams of a nested call's result fail once the handler's call is cancelled.
- **Test:** `tests/api/deadlines.rs`: `cancellation_ends_the_read_of_a_nested_result`.
