# A nested call kept its old deadline

- **Found by:** a model that tested the client helpers.
- **Symptom:** After the outer timeout was raised, the second of two nested calls ended at the earlier deadline.
- **Cause:** A `Call` saw the change only while it was polled.
- **Fix:** The handler's call lists its pending nested calls, and a change updates them.
- **Test:** `tests/api/deadlines.rs`: `late_timeout_moves_the_deadline_of_a_nested_call_that_is_not_polled`.
