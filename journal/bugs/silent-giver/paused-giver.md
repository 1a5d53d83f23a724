# A silent giver held up a confirmed gift

Found by the models that tested histories, ordering and the core. A gift waited for 10 to 30 s, not 5 s, behind a handler that
awaited its paused giver through a stream or reference that a callback had returned, or through an unconfirmed callback. The same
happened if only the packets to the giver were lost.

**Cause.** The host ended only the sent calls on the references in that call's arguments, and only for a suspect giver. A giver
whose own packets arrive is never suspect.

**Fix.** A callback remembers the export through which it arrived, and its results inherit that. The host ends the awaited calls
and the result streams of all of them, also of earlier calls on that export, since it cannot see which the handler awaits. A giver
also counts as silent if it acknowledges nothing. Calls to that node which derive from no such callback are not affected.

A model that reviewed the fix found that a deferred acknowledgement counted as silence if `handoff_timeout` was 2 s, so that wait is at least 5 s.

**Test.** `end_every_wait_for_a_silent_giver_that_derives_from_a_callback` and
`end_a_call_on_the_unconfirmed_callback_of_a_giver_that_is_cut_off`
