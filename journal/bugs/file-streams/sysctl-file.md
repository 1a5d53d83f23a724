# A file under `/proc/sys` arrived as one byte

- **Found by:** a model that tested the client helpers.
- **Symptom:** `somaxconn` arrived as `4` instead of `4096`.
- **Cause:** Its length is 0, so the first read was allowed one byte, and such a file returns nothing at a later offset.
- **Fix:** A file whose expected length is 0 is read with a buffer of at least 16 KiB.
- **Test:** `tests/api/files.rs`: `files_whose_metadata_has_a_false_length_arrive_whole`.
