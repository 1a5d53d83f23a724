# A wait for a session's limit was reported as `queue` or `handler`

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** 0.9 s behind `max_concurrent_calls_per_peer` showed as `queue`, and a wait in `reserve_result` as `handler`.
- **Cause:** The host's report had no time for admission.
- **Fix:** Two optional fields state those parts. A caller of 0.4.0 skips them.
- **Cost:** 16 bytes for each incoming call.
- **Test:** `report_the_waits_for_the_limits_of_a_session_as_admission`.
