# A paused giver got the early result of its cancelled handler as `Ok`

Found by a model that tested the core. A giver awaited a job, passed that reference on, and was paused for 4 s. The host cancelled the
handler for the sake of the gift, and the giver later received 49 of 120 steps as a success.

**Cause.** Only the cancellation at a deadline was preceded by `Overdue`.

**Fix.** Both cancellations that a host decides in a live session share one function, so the call ends as `OutcomeUnknown`.

**Test.** `deliver_no_result_of_a_handler_that_was_cancelled_for_the_gift_of_its_silent_caller`
