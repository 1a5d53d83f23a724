# A gift of another traffic class panicked the driver

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** With overflow checks the node stopped. Without them, the weights no longer applied to a sequential caller.
- **Cause:** A call that a gift awaits starts in the turn of any class. Its start was counted in that class, and its end in its own.
- **Fix:** Both count in the request's class.
- **Test:** `call_that_a_gift_awaits_counts_in_its_own_class`.
