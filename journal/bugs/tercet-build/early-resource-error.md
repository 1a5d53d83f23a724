# A result was cached although its standard error reported a full disk

- **Found by:** a model that tested the gateway and the workers on real processes.
- **Symptom:** 1.26 MB of warnings followed "No space left on device", and the wrong output was cached.
- **Cause:** Only the last MiB was searched.
- **Fix:** The whole log is searched as a stream, in constant memory.
- **Test:** `lack_of_space_is_found_anywhere_in_standard_error`.
