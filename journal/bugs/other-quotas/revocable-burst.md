# Revocable gifts and revocations filled their giver's ledger

Found by the model that tested authority. After 349,000 revocable gifts, whether dropped (`revocable-burst`) or held
(`revocable-held`), the host refused every gift of that giver. After 1.4 million revocations it closed the session as a protocol
violation (`revocation-burst`).

**Cause.** Serials, revocations and the groups of revokers shared one limit of 32 MiB. Unused groups were first removed after a whole
`certificate_ttl`, and a giver has no flow control for `Revoke`.

**Fix.** Each kind has its own bound, so a plain gift never fails because of revokers.
- Groups count against `max_buffered_bytes`, and unused ones are removed whenever their number has doubled.
- Revocations are bitmaps, like serials. One that has no room is still enforced: the host then refuses, with the limit's error, all
  revocable certificates that expire no later than its own.
- No record is added for a session beyond its share while the node is over its limit, which used to close that session.

**Test.** `accept_more_revocable_gifts_than_a_sessions_buffer_limit_covers`, `refuse_only_revocable_gifts_when_their_revokers_fill_the_node`,
`forget_the_revokers_of_released_gifts_during_a_burst` and `keep_a_session_and_its_revocations_when_their_records_exceed_the_limit`
