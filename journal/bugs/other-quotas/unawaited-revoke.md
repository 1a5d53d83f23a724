# A revocation that nobody awaited leaked memory

- **Found by:** a model that tested authority and limits.
- **Symptom:** 209 bytes remained for each dropped `revoke()` future.
- **Cause:** A released revoker gets no confirmation, so its list of waiters stayed.
- **Fix:** The release removes the list.
- **Test:** `src/revoker.rs`: `revocation_that_nobody_awaits_leaves_no_waiter`.
