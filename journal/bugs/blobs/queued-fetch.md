# A fetch that waited for its host's admission timed out, or failed at a short restart

- **Found by:** models that tested blobs and the command.
- **Cause:** Only arriving bytes restarted the call's timeout, and `reconnect_timeout` counted from the last verified piece.
- **Fix:** A wait for an offer of a healthy host is progress, up to `stream_queue_timeout`. `reconnect_timeout` counts from the loss of the host.
- **Test:** `wait_for_the_admission_of_a_host_restarts_the_timeout_of_the_call`, `small_blob_survives_a_restart_of_its_host_after_a_wait_beyond_the_reconnect_timeout`.
