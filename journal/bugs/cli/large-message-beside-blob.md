# `tercet call` with a `$blob` timed out during a large result

- **Found by:** a model that tested the clients.
- **Symptom:** The command exited with 4 although bytes were moving.
- **Cause:** Its own timeout counted only the bytes of blobs and of the streams among the arguments.
- **Fix:** It counts every byte of the node's streams and large messages. Outgoing bytes count when they are written, so what waits in the
  buffers of a very slow link must still leave within the timeout.
- **Test:** `crates/tercet-cli/tests/cli/call.rs`: `outlast_the_timeout_of_a_call_with_a_blob_while_a_large_result_makes_progress`.
