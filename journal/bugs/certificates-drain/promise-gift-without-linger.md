# The gift of a promise failed if its giver closed an idle session at once

Found by simulator seed 2129888, without a fault. With `session_linger = 0`, a giver closed its session with the callee once the promise
had resolved to an object elsewhere. The recipient's handoff failed as `InvalidCertificate`, and its first call was `OutcomeUnknown`.

**Cause.** The callee had forgotten the certificate's key, so its refusal proved nothing about the call in the first message, and the
recipient could not send that call to the real host.

**Fix.** An idle session stays open for `handoff_timeout` after its last certificate of a promise. The default linger is as long.

**Test.** `keep_a_session_without_linger_while_the_certificate_of_its_promise_can_be_presented`
