# A delayed lazy gift expired, and a pipelined one was not lazy

Found by the models that tested ordering, histories and the client helpers. After a partition of 18 s, a lazy gift expired while
it was held. The lazy gift of a promise cost a handshake.

**Cause.** The recipient counted half of the TTL from the arrival. A promise's certificate is always redeemed at once.

**Fix.** A lazy descriptor has the time of its issue in the giver's clock, of which the recipient has an estimate. The lazy gift
of a promise has no certificate until the promise resolves, so its first call waits for the giver's `Resolve`.

**Test.** `redeem_a_delayed_lazy_gift_before_it_expires` and `start_no_handshake_for_the_unused_lazy_gift_of_a_promise`
