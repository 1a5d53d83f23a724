# A revoked holder read a blob from its peers for 30 s

- **Found by:** a model that tested a caveat of the journal.
- **Cause:** The references between recipients are not derived from the holder's gift, so only their lifetime ended them.
- **Fix:** For each link of a revocable member, the host watches that member's revokers for the link's lifetime. A watch delays the confirmation of a revocation until the peer has
  answered `exclude_reader`, which refuses that node and fails its streams. A recipient whose source the host does not hold greets no revocable member.
- **Rejected:** Asking the host at each read, which loads it in proportion to the whole mesh. Revocable references for each link, which would not cover the greetings.
- **Remains:** A peer that is silent for 5 s, runs release 0.4.0, or was introduced by the host's previous process needs the lifetime, which is K541. So do an expiry and an eviction, which is K540.
- **Cost:** One task for each such link, one new method and one new field. A revocation waits for one round trip to the peers, and for 5 s beside a silent one.
  For 35 s, those peers also refuse the node's other gifts of that blob, which then use the host.
- **Test:** `revocation_reaches_a_peer_before_it_is_confirmed_although_the_holder_has_left`, `revocation_ends_access_to_later_recipients_that_have_greeted_the_holder`.
