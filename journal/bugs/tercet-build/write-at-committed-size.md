# A resumed upload failed if another client had completed its blob

- **Found by:** a model that read the gateway against the ByteStream API.
- **Symptom:** `QueryWriteStatus` returned the blob's size, and a `Write` at that offset was `INVALID_ARGUMENT`.
- **Cause:** Every `Write` had to start at offset 0.
- **Fix:** A `Write` at a later offset succeeds at once if the blob exists.
- **Test:** `byte_stream_checks_digests_and_offsets`.
