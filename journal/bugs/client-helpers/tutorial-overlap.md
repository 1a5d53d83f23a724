# The tutorial's shard corrupted a confirmed artifact

- **Found by:** a model that tested the client helpers.
- **Symptom:** After two uploads of one job overlapped, the artifact had bytes of both.
- **Cause:** Both wrote to the same `.partial` file.
- **Fix:** The tutorial uses `ByteStream::save`, which has a file for each upload.
- **Test:** `tests/api/files.rs`: `overlapping_saves_do_not_share_a_file` checks `save`, and `docs/check-tutorial.sh` runs the
  tutorial.
