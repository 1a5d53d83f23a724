# A drain waited for a revoked certificate

Known from the journal. A gift to a killed worker was revoked, and the host's drain still took 29.5 s.

**Cause.** A drain waits for each serial that is neither redeemed nor expired, and the host did not know a revoker's serials.

**Fix.** `Revoke` carries them, as bitmaps. A revoker keeps only its latest 128 blocks of 64 serials, so that its memory is bounded.
A drain still waits for older ones, and for the certificates of a giver whose session has ended, at most until they expire.

**Test.** `drain_without_waiting_for_a_revoked_certificate`
