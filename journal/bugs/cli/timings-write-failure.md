# `tercet call --timings` reported no call after its method had run

- **Found by:** a model that tested the clients.
- **Symptom:** With standard error on a full disk, the command ran its method and exited with 2.
- **Cause:** The error of the report replaced the call's outcome.
- **Fix:** The outcome is recorded before the report, whose failure is ignored.
- **Test:** `crates/tercet-cli/tests/cli/exit_status.rs`: `keep_the_status_of_a_call_whose_timings_cannot_be_printed`.
