# Cancelling an upload had no effect once its abandoned wait had timed out

**Found by** a model that read the code.

**Symptom.** A Python task stops waiting for an upload that is still unsent, and cancels it after `call_timeout`. Its stream went
on, and if the call had been sent in between, its handler was not cancelled.

**Cause.** Such a call reports its timeout but keeps its streams, since nobody waits for it. `cancel` assumed that a call with an
outcome has none.

**Fix.** `cancel` aborts the streams, and signals the handler, of any unanswered call whose wait was abandoned.

**Test.** `abort_an_upload_that_is_cancelled_after_its_abandoned_wait_has_timed_out_unsent`
