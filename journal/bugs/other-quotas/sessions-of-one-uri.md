# One giver locked the other holders of its URI out

**Found by** a model that tested the fixes of a host's limits.

**Symptom.** Once the recipients of one giver had reached `max_sessions`, no other node could connect through the same
URI.

**Cause.** The fix of [uri-identities](uri-identities.md) gave a publication the same threshold as each of its
holders, so one holder could bring it to its limit.

**Fix.** A publication's threshold is twice as high, which leaves half of a holder's reserve to the URI's other holders,
and half to other URIs.

**Tests.** `admit_another_holder_of_a_uri_after_one_has_reached_its_limit`.
