# A detached call is lost behind a handler that reports progress

**Found by** a model that compared the reports of progress with the guarantee for detached calls.

**Symptom.** A method that is not concurrent fetched a blob for more than 130 s. The detached calls behind it never ran, and their reference broke
with `CallDropped`, although the call before them had not reached its deadline.

**Cause.** A report moves the call's `made_at`. The retention of later calls counted from the handler's start plus its timeout.

**Fix.** It counts from the later of the two times. The bound for a silent giver still counts from the handler's start.

**Tests.** `keep_a_detached_call_behind_a_call_that_reports_progress` and `break_the_reference_of_a_detached_call_behind_a_call_whose_reports_of_progress_end`.
