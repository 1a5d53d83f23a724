# `Reconnecting::from_fn` ignored a healthy standby

- **Found by:** a model that tested the client helpers.
- **Symptom:** After the primary had been paused once and was then killed, no attempt started for 68 s. A panic of the closure
  ended the handle.
- **Cause:** The discovered URI was compared with that of the latest attempt, not with that of the reference in use.
- **Fix:** The reference keeps its URI. After a panic the previous URI is used.
- **Test:** `tests/api/reconnection.rs`: `handle_leaves_a_suspect_host_for_a_uri_that_it_has_tried_before`,
  `handle_survives_a_panic_of_its_service_discovery`.
