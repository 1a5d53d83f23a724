# `tercet fetch --serve-for` reported an incomplete fetch of a whole file

- **Found by:** a model that tested the clients.
- **Symptom:** SIGTERM ended the serving while a recipient was paused. The command exited with 5 after it had printed the hash.
- **Cause:** The shutdown waited for that recipient, and the task that ends a blocked command after 1 s used the status of the last step.
- **Fix:** `call` and `fetch` record their outcome, which that task then uses. `fetch` waits only 0.3 s for its recipients, as `host` does.
- **Test:** `crates/tercet-cli/tests/cli/exit_status.rs`: `exit_with_0_after_a_fetch_that_serves_a_paused_recipient`,
  `keep_the_status_of_a_call_whose_timings_cannot_be_printed`.
