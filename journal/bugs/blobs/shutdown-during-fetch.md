# A shutdown ended a blob's upload at once, and a silent peer delayed one

- **Found by:** models that tested blobs and the command.
- **Cause:** Each range is a new call, which a stopping node refused. A greeting was a detached call, which a shutdown waits for.
- **Fix:** A fetch's first request marks its reference as a transfer, whose calls a shutdown accepts; a planned restart does not, which is K542. Calls to peers end with their member.
- **Cost:** A host's shutdown can take `shutdown_timeout` while it has recipients, as with streams.
- **Test:** `shutdown_of_an_uploader_waits_for_its_upload`, `silent_peer_does_not_delay_the_shutdown_of_a_recipient_that_has_stopped_serving`.
