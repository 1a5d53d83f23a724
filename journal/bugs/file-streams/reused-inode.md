# The stream of an immutable file continued with the file that had replaced it

- **Found by:** a model that read the code behind the promises of docs/streams.md, before the release.
- **Symptom:** While descriptors were scarce, an immutable file on ext4 was removed and written again. Its stream returned the new file's bytes
  without an error, although a removal may only fail the stream.
- **Cause:** A file that is closed between reads was recognized by its device and inode, and ext4 gives a free inode to the next file.
- **Fix:** The identity includes the time of creation. The modification time would not do, since an immutable file may be appended to.
- **Limit:** A file system without that time, or a file that is created and replaced within one tick of the kernel's clock.
- **Test:** `tests/descriptors.rs`: `replace_closed_file`.
