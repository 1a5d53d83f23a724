# After one failed write, every later `save` to that path failed

- **Found by:** a model that tested blobs on a faulty device.
- **Cause:** A read error ended the verification of the partial file, which was then kept for another 24 h.
- **Fix:** Such a file is emptied, and the fetch starts again.
- **Test:** `tests/disk_faults`: `unreadable_partial_file_is_replaced`.
