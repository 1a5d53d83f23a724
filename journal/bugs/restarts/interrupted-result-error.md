# A large result that a restart interrupted reported a broken reference

K392, found by the fault check with restarts in quick succession.

**Cause.** `end_call` took the error `SessionEnded` for a call that may never have run, so a call that had run could not use it.

**Fix.** `end_lost_call` states that explicitly. `SessionError` has exhaustive methods for the errors that allow a restoration or another handshake, and `compute_last_start`
has no default arm. An error of a later release now allows a restoration, and proves nothing about a handoff's calls.

**Tests.** `report_no_broken_reference_for_a_large_result_that_a_restart_interrupts`. The fault check again examines every `BrokenReference`.
