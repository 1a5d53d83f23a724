# A Python method started after `revoke()` had succeeded

- **Found by:** a model that tested the Python package.
- **Symptom:** With an interceptor of 0.3 s it always did, and without one 4 times in 20,000.
- **Cause:** The check preceded the interceptors. A thread could also lose the GIL between the check and the method's first
  statement.
- **Fix:** The last check follows the interceptors and the conversion of the arguments. A revocation then waits for the call's
  end, or for the first `await` of a concurrent method, but at most 1 s: a thread cannot report its first statement.
- **Cost:** `revoke()` takes up to 1 s longer if a Python method has just started through the gift.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_method_does_not_start_after_a_revocation_during_its_interceptor`,
  `test_revocation_waits_for_a_method_that_has_just_passed_its_check`.
