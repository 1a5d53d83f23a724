# A nested call that was held but not polled missed its cancellation

- **Found by:** a model that tested the fix of [pipeline-with-context](pipeline-with-context.md) from Python, where a variable
  keeps the `Call` of `pipeline`.
- **Symptom:** The nested handler was never cancelled. After a cancelled wait, the call also ran after its deadline, or its refusal
  broke the reference that all handlers share.
- **Cause:** Only a poll or an earlier drop passed the cancellation on. An abandoned wait still detached a pipelined call.
- **Fix:** The cancellation reaches every nested call that is not detached, with no poll. `detach` reports an earlier one, so that no
  detached call is skipped. An abandoned wait detaches no nested call.
- **Failed attempt:** The forwarded cancellation first counted as the program's own. A gift then worked although the held call before
  it had been dropped, as a model that tested the fix found. The call's error now stays unread.
- **Test:** `tests/api/deadlines.rs`: `gift_depends_on_a_held_nested_call_that_its_context_has_cancelled`,
  `cancellation_reaches_a_held_nested_call_but_no_detached_one`,
  `abandoned_wait_does_not_detach_a_pipelined_nested_call`.
