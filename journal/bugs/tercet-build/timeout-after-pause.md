# A command that ended in time was reported as timed out

Found by a model that tested the clients. Its worker was paused across both the command's end and its deadline.

**Cause.** After the pause, the timer fired before the exit had been seen.

**Fix.** The supervisor looks for the exit once more after the timer has fired.

**Test.** `command_that_ends_in_time_succeeds_if_its_parent_is_paused`.
