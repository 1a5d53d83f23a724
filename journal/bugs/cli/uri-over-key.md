# `tercet host --save-uri` overwrote a private key, and replaced a symbolic link

- **Found by:** a model that followed the documentation.
- **Symptom:** With one path for `--key` and `--save-uri`, the key was lost. With a link, its target kept a stale URI.
- **Cause:** `Uri::save` renamed its file over whatever the path named.
- **Fix:** `Uri::save`, and so Python's `save_uri`, follows links and refuses a file that holds a key. The command also refuses its
  `--config` file.
- **Test:** `crates/tercet-proto/tests/stored_formats.rs`: `save_a_uri_through_a_link_but_not_over_a_key`;
  `crates/tercet-cli/tests/cli/blob.rs`: `refuse_invalid_input_and_keep_the_existing_file`.
