# `tercet call --output` waited an hour for the dead host of a persistent blob

- **Found by:** a model that tested the clients.
- **Symptom:** With `--timeout 2s`, the command still ran 45 s after the host was killed.
- **Cause:** The fetch had the default `reconnect_timeout` of a persistent blob.
- **Fix:** It has `--timeout`, as in `fetch`.
- **Test:** `crates/tercet-cli/tests/cli/exit_status.rs`: `exit_with_5_if_the_host_of_a_persistent_blob_does_not_return`.
