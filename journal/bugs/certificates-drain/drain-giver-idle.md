# A drain ended while a certificate was live

**Found by** a model that tested the operator's procedures.

**Symptom.** A certificate of 20 s could not be redeemed, because its host had drained and stopped. Its giver had closed an
idle session, had shut down or was killed.

**Cause.** The drain asked only live sessions for their certificates, and gave up on a silent one after `handoff_timeout`.

**Fix.** A session that has ended holds the drain while it retains an export for a certificate. The giver's `Release` frames
make that exact after an orderly end. A silent giver holds it until the certificates that it can have issued have expired, by
the bound that the retention uses: half a lease after its last packet, or the time at which its port was found closed.

**Cost.** The host cannot know whether a killed holder issued a certificate, so one delays a drain by about 33 s instead of
10 s, and one that is cut off by up to 60 s.

**Tests.** `drain_until_the_certificate_of_an_absent_giver_expires`,
`finish_a_drain_once_the_certificate_of_a_departed_giver_is_used`.
