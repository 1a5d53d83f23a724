# A small mapped file arrived with content that it never had

- **Found by:** a model that tested streams of a file of 16 KiB under writes through `mmap`.
- **Cause:** A file that fitted one chunk was not read twice, but a single read is not atomic against such writes.
- **Fix:** Every file is read twice.
- **Cost:** One read from the page cache.
- **Test:** `old_file_with_unchanged_times_is_read_again`, now with one chunk.
