# `tercet fetch` exited with 0 after the reader of its output had died

- **Found by:** a model that tested the clients.
- **Symptom:** With `--output >(tar x)`, the reader ended after 1 MB of 20, and the command reported a whole file. `host` exited with 0,
  without serving, if the reader of its URI had gone.
- **Cause:** Every unclassified broken pipe counted as a reader such as `head` that has all it needs.
- **Fix:** Only the printing of the command's own text yields that error, as a type of its own. `host` fails if it cannot print its URI.
- **Test:** `crates/tercet-cli/tests/cli/exit_status.rs`: `fail_a_fetch_only_if_the_blob_meets_a_closed_pipe`,
  `fail_to_host_a_file_whose_uri_meets_a_closed_pipe`.
