# One revocation stopped its host

Found by the model that tested authority. Revoking 60,000 gifts that each had a stream stopped the host for 30 s. Revoking as many
behind 15,000 queued calls stopped it for 9 s (`queue-stall`).

**Cause.** A revocation reached all of its references in one step. Each searched all streams of its session, and made its parent
scan the whole queue at once. Expiry and release had the same quadratic cost.

**Fix.** A reference knows its own streams, a gift that ends requests a scan at the queue's usual pace, and revocations share the
step budget of releases, round-robin. `Revoked` is still sent only after the last reference has stopped.

**Cost.** One allocation for each reference with an open stream.

**Test.** `revoke_many_gifts_in_bounded_steps` and `defer_the_scan_of_a_long_queue_when_a_gift_behind_it_ends`
