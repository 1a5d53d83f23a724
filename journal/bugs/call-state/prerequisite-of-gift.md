# A handler's gift worked although its dropped pipelined call was not executed

- **Found by:** a model that tested the core on real processes.
- **Symptom:** 50 of 50 certificates of an unconfirmed reference worked, 2% of the gifts that raced with the refusal, and a gift behind a timeout.
- **Cause:** The node reads such a call's error itself, so later fences ignore the call. The only other check preceded the fence, without the partition's lock.
- **Fix:** A gift carries its prerequisites to its fence, which fails if one was dropped or has been released without an answer.
- **Cost:** A gift behind such a call that has timed out fails even if the call runs.
- **Test:** `fail_a_gift_whose_prerequisite_was_refused_or_has_timed_out`.
