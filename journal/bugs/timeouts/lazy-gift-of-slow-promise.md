# The unused lazy gift of a promise fails if the promise takes over 10 s (open)

**Found by** a model that tested the core.

**Symptom.** A giver passed `callee.open().pipeline().lazy()`, and `open` took 12 s. The recipient's first call, made
afterwards, failed as `NotExecuted(HandoffTimeout)`.

**Cause.** The recipient starts the handoff's timer when a placeholder arrives. A placeholder does not say that its gift
is lazy.

**Fix.** Not tried. It needs that flag in the descriptor, and a timer that starts at the first use or at the resolution.

**Tests.** `keep_the_unused_lazy_gift_of_a_promise_that_outlasts_the_handoff_timeout` is expected to fail.

A model that tested the latest fixes showed the same bound for an eager gift: with a call of 15 s, its recipient's reference breaks after 10 s.
