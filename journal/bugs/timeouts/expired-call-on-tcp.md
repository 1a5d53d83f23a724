# Without UDP, a paused host started expired calls

Found by a model that tested the core. After a pause of 33.5 s, a call with a timeout of 30 s started. If its caller had shut down
meanwhile, it started after any pause. A gift that was made just after its giver's pause had already expired.

**Cause.** A connection gives no arrival time, so only the estimate of the peer's clock shows a packet's age. An old packet
lowered that estimate by an eighth of the pause, as if the clock had drifted, and an ended session had none.

**Fix.** Deadlines use a second estimate, which only a round trip lowers. Each call keeps its reading for the end of its session.
A node's own stall is no longer taken for drift.

A link grows to 648 bytes, which the allocator rounds up to 768 instead of 640.

**Test.** `start_no_call_that_has_expired_late_in_the_hosts_pause`,
`start_no_expired_call_of_a_caller_that_has_shut_down_during_the_hosts_pause` and
`keep_the_lifetime_of_a_gift_that_is_made_just_after_its_givers_pause`
