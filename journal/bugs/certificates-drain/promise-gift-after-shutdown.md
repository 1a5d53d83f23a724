# The gift of a resolved promise failed after its giver's clean shutdown

Found by a model that tested the core. The promise had resolved to an object of a third node. The recipient's first message reached the callee
after the giver's shutdown, so the gift broke as `InvalidCertificate`.

**Cause.** That of [a session without linger](promise-gift-without-linger.md): the callee had forgotten the giver's session, so its refusal proved nothing.

**Fix.** The release of a promise counts its certificates. The callee now keeps a record until they expire, and with it the ended session, as
it does for other references. A shutdown waits for the acknowledgement of that release. At first it waited for that of any given reference, which
cost 11 s if the callee was paused, as a model that reviewed the fix found (`await_no_release_of_a_given_promise_that_its_callee_hosts`).

**Test.** `continue_the_gift_of_a_resolved_promise_after_its_giver_has_closed_its_session`
