# A wormhole lacked the giver's earlier calls

Found by the models that tested ordering and the core. With the giver's link cut, a handoff timed out if a handler made a call and
returned the reference, or if the earlier call carried a gift itself.

**Cause.** The certificate was computed before that call had entered the message channel. A call with gifts yielded to earlier
calls only once, and a result never.

**Fix.** A result lets queued calls go first. A call yields again while a call before one of its fences is about to be sent, up to
16 times.

**Test.** `carry_a_handlers_call_in_the_wormhole_of_its_result` and `carry_an_earlier_call_with_a_gift_of_its_own_in_a_wormhole`
