# `cancel()` ignored a call that its own node had refused

- **Found by:** a model that tested the order of calls and handoffs.
- **Symptom:** A later gift failed with `CallDropped`, and dropping the `Call` broke the reference.
- **Cause:** `cancel` handled only pending calls.
- **Fix:** It marks the refusal as read.
- **Test:** `tests/api/deadlines.rs`: `cancelling_a_refused_call_lets_gifts_proceed`.
