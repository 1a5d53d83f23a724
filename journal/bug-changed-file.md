# A truncated file ended its stream cleanly

- **Found by:** a model that tested a node inside an ordinary program.
- **Symptom:** A file of 64 MiB that was truncated during its upload arrived as 16 KiB, without an error.
- **Cause:** The length was never compared with the position at which the reads ended.
- **Fix:** At the end, a file whose length or modification time has changed must have been read to between its initial and its
  present length. The length alone is no evidence: files under `/sys` report 4,096 bytes.
- **Test:** `tests/api/files.rs`: `file_that_is_truncated_fails_its_stream_and_one_that_grows_does_not`.
