# An evicted worker passes the introduction filter after a restart

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The successor refused the worker's token, but admitted its session, in which a lookup succeeded.
- **Cause:** The credential of a restoration named the giver that had introduced the worker, and only tokens were checked against evictions.
- **Fix:** A credential from before its holder's eviction introduces nobody.
- **Test:** `eviction_ends_an_introduction_across_restarts`
