# An old upload overwrote a confirmed small blob

- **Found by:** models that tested blobs and the command.
- **Symptom:** Also: 2,000 small saves ran out of descriptors, 600 of 800 queued uploads timed out, a small `fetch` failed at its host's restart, and a changed small file had the wrong exit status.
- **Cause:** A blob of up to 256 KiB was read inside `open`, and saved as a stream, without the lock, the permit, progress or reconnection.
- **Fix:** Only the transport differs now: one stream instead of pieces. A save takes its permit and lock before it opens the blob, so that no stream waits unread.
- **Cost:** See [the decision](../../decisions/streams/one-file-module.md). A wrong hash or length is reported only after the wait for the lock.
- **Test:** `stalled_save_of_any_size_does_not_overwrite_a_later_one_of_any_size`, `saves_beyond_the_descriptor_limit_wait`,
  `wait_for_the_stream_of_a_small_upload_restarts_the_timeout_of_its_call`, `small_blob_survives_a_restart_of_its_host_after_a_wait_beyond_the_reconnect_timeout`, `hosted_file_may_be_replaced_but_not_modified`.
