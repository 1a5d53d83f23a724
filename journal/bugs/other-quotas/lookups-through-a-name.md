# Lookups through a DNS name exceeded the host's limit of sessions

- **Found by:** the model that fixed [fan-in](fan-in.md).
- **Symptom:** While a host was silent, each lookup of its URI after 250 ms started a handshake. When it answered, the sessions
  beyond `max_sessions_per_peer` were closed, with their references.
- **Cause:** Lookups through a name were exempt from the bound on handshakes, because the name may lead elsewhere by then.
- **Fix:** They have the same bound. A handshake for which a lookup waits resolves its names again.
- **Test:** `rpc/tests/sessions.rs`: `stay_within_the_hosts_session_limit_with_lookups_through_a_name`,
  `resolve_a_name_again_for_a_lookup_that_waits_for_other_handshakes`.
