# Stale certificates made a valid one time out

Found by a model that tested the core. A node redeemed 300 certificates of a host's earlier process and then a valid one, which
timed out.

**Cause.** Explicit certificates wait for the handshake under way, so they were refused one in each round trip.

**Fix.** A refusal states the host's incarnation and clock. It now also fails the waiting certificates that name the same earlier
incarnation, or that have expired.

**Test.** `refuse_all_waiting_certificates_that_one_refusal_shows_to_be_stale`
