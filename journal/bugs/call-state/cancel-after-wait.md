# Cancelling a Python call after its wait left it detached

- **Found by:** a model that tested the clients.
- **Symptom:** After `wait_for(call, 0.1)` and `call.cancel()`, the call started 3 s after its deadline, and its refusal broke the
  reference.
- **Cause:** A cancelled wait detaches its call, so that it is not skipped in silence. Nothing reversed that.
- **Fix:** `cancel` sends the waiver of any other cancelled call, and a waiver ends the detachment on both nodes. So does reading the
  timeout of a call that was awaited again. A refusal that arrives between the two cancellations still breaks the reference, since
  nobody has accepted it at that time.
- **Test:** `rpc/tests/cancellation.rs`: `drop_a_call_that_is_cancelled_after_its_wait_was_abandoned`;
  `crates/tercet-python/tests/test_cancellation.py`: `test_call_that_is_cancelled_after_its_wait_can_be_skipped`.
