# A truncated file ended its stream cleanly

- **Found by:** a model that tested a node inside an ordinary program.
- **Symptom:** A file of 64 MiB that was truncated during its upload arrived as 16 KiB, without an error.
- **Cause:** The length was never compared with the position at which the reads ended.
- **Fix:** At the end, a file whose length or modification time has changed must have grown, have been read beyond its initial
  length, and still have [the bytes that were read](restored-mtime.md). The length alone is no evidence: files under `/sys` report 4,096 bytes. The
  first fix checked only the position, and a model that tested it got a mix of two versions after `cp`.
- **Cost:** `touch` during the transfer also fails the stream. A second read cannot excuse it: an overwrite in place that has
  paused halfway has the same metadata, and both reads can see the same mix of two versions.
- **Test:** `tests/api/files.rs`: `file_that_is_truncated_fails_its_stream_and_one_that_grows_does_not`.
