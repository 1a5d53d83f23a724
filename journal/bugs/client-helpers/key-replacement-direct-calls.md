# Replacing a key failed a call

**Found by** a model that tested the operator's tools.

**Symptom.** A client read a file between `Reconnecting::ready` and its call, and the old host had stopped meanwhile:
`NotExecuted` in one of 2 to 123 replacements.

**Cause.** A drain did not wait for the holders of a URI, so it could end one round trip after they had seen `Draining`.

**Fix.** The clones that `ready` and `current` return share a guard. While it lives, the holder reports to a draining
host as it does for a gift without a certificate, which the host awaits for up to `handoff_timeout`. Waiting for every
reference from a URI was rejected, since most holders never release theirs; a fixed delay would only have narrowed the
race. A program that stores such a clone delays each drain by 10 s; `next_reference` returns one without the guard.

**Tests.** `drain_waits_for_a_reference_that_the_handle_has_returned`.
