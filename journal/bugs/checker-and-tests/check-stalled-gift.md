# The checker passed a gift that was stalled for a minute

**Found by** a model that tested the operator's tools.

**Symptom.** No call through a confirmed gift ever started, and its holder called again after each timeout of 5 s. With
`--max-gift-delay-ms 5000` the verdict was a pass.

**Cause.** Only one call that outlasted the limit and the slack, and had an `end`, counted as a stall.

**Fix.** A window of that length also counts if calls were pending for half of it, and an unfinished call waits until its
holder's last event. A detached call counts if it ran later.

**Failed attempt.** Adding up all waits since the confirmation. A model that tested the change showed a false violation: a
wait during the host's pause was added to a later one, but lay outside the window that was checked for pauses.

**Rejected.** Counting from the first wait to the last: two short calls that expire 20 s apart prove no stall. Adding the waits
of refused calls, or of a detached call that never ran: an open gift can refuse them.

**Test.** `stalled_gift_is_reported_whatever_its_calls_timeouts`.
