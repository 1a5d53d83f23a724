# A call with a timeout of 30 s ended as `Timeout` with 5 s

**Found by** a model's checker of recorded histories.

**Symptom.** A giver made a call with streams, passed the reference on, and was cut off in one direction for 10 s. After
21 s the call ended with "no progress within the call timeout of 5s", which broke the rule that no call times out early.

**Cause.** The host had cancelled the handler for the sake of the gift, as documented, and reported that with the frame
for a passed deadline ([paused-giver-result](paused-giver-result.md)).

**Fix.** `Overdue` says which of the two it is, and the call ends as `OutcomeUnknown(SilentGiver)`. So do the host's calls on
that giver's callbacks, which had the same false timeout.

**Tests.** `deliver_no_result_of_a_handler_that_was_cancelled_for_the_gift_of_its_silent_caller` now asserts the reason.
