# The gift of a promise broke at a takeover, or hung and panicked its recipient

Found by a model that tested real processes. A shard gave the promise of a call whose result was its own persistent object. The worker's reference broke at the next takeover.
If the shard restarted before the callee's refusal arrived, it stayed pending, and passing it on panicked the worker's driver.

**Cause.** The giver's answer waits in a second reference until the callee has refused. `apply_fallback` moved its route and state, but neither its token nor its restoration.

**Fix.** It moves the token, and `transfer_restoration` enters the reference wherever the second one has waited.

**Test.** `restore_the_gift_of_a_promise_whose_giver_hosts_the_result`, with the refusal at each step of a restart.
