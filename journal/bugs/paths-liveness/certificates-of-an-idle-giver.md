# An idle giver issued failing certificates for seconds after its host's restart

- **Found by:** a model that followed the documented systemd unit.
- **Cause:** The recipient of `issue_certificate` has no session with the giver in which to report the refusal.
- **Fix:** `issue_certificate` pings a persistent host that has been silent for 2 s. It does not wait for the answer, since a gift must not depend on the giver's link. So the first certificate still fails.
- **Cost:** At most one ping in 2 s to a live host.
- **Test:** `notice_a_restart_at_the_first_certificate_after_a_silence`.
