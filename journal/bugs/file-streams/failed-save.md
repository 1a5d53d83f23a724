# A failed `save` had replaced the file

- **Found by:** a model that tested the client helpers.
- **Symptom:** In a directory of mode 0733, `save` returned an error and the earlier file was gone.
- **Cause:** The directory was opened for its `fsync` after the rename, also in `Uri::save` and `NodeKey::save`.
- **Fix:** It is opened first. If its `fsync` fails, the error of `ByteStream::save` says that the file was replaced.
- **Test:** `tests/api/files.rs`: `failed_save_leaves_the_earlier_file`.
