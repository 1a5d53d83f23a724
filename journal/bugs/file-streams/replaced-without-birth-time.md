# Without birth times, the stream of an immutable file continued with its replacement

- **Found by:** a model that tested a caveat of the journal, on ext4 with inodes of 128 bytes.
- **Cause:** A reopened file was compared by its inode number and birth time only.
- **Fix:** Its file handle is compared too. A file with neither stays open.
- **Test:** `copy_with_the_same_inode_number_has_another_id_without_birth_times`; `replace_closed_file` in `tests/descriptors.rs` shows the bug if `TMPDIR` is on such a file system.
