# A restart broke the gifts of a trusted giver after another one's key was replaced

Found by a model that tested real processes. A worker had gifts from a scheduler's old and new keys. Once the old ID had left the shard's `introduction_filter`, the next takeover broke the new
key's gift with `PeerRefused`.

**Cause.** A restoration named only the giver of the session's first handshake, and a busy worker's session never ends.

**Fix.** The host sends a `GiverCredential` for each other giver of the tokens that it issues, and the holder remembers who has sent it gifts of that host. After a refusal by either filter, it
dials with the next one. Naming only the latest giver would have failed after an untrusted node's gift, and a credential with several is one that release 0.4.0 refuses after a rollback.

**Cost.** Up to 16 frames of about 130 bytes for each session and renewal, which release 0.4.0 skips. A restoration still fails if the filter refuses the first giver and 16 others.

**Test.** `restoration_passes_the_filters_that_trust_any_giver_of_its_references`.
