# A call that expired unsent before a gift ran late

A lead of the models that tested ordering and histories. The call ran after its deadline although the gift was never redeemed.

**Cause.** The holder sent it as detached, which a host never drops.

**Fix.** It is sent with its expired deadline, so the host runs it only if a redeemed gift waits for it.

**Test.** `drop_a_call_that_expired_unsent_before_a_gift_which_is_never_redeemed`
