# An expired certificate failed newer ones behind an introduction filter

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** After a worker's pause of 31 s, gifts that were 0.2 s old failed as `CertificateExpired`.
- **Cause:** All certificates of one giver shared the first one's handshake, whose expired credential names no giver.
- **Fix:** A certificate that expires over 1/64 of its TTL later waits for that handshake, and then uses its session or starts its own. A gift within that time of its own expiry can still fail with the earlier one.
- **Test:** `redeem_a_new_certificate_beside_an_expired_one_of_the_same_giver`.
