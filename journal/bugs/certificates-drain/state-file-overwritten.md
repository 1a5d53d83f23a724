# A backup that is copied over `state` revives revoked gifts

- **Cause:** The file's identity is its inode and birth time, which `cp` keeps when it overwrites a file. A backup from the same start is a
  valid prefix of the log.
- **Fix:** The name of an empty file has the durable length of `state`, and its inode is part of the identity. Overwriting files changes
  no name, and deleting that file changes the identity. Either gives a new state ID.
- **Rejected:** A counter in a second file, which `cp backup/* .` also overwrites, and the change time, which `chown` moves.
- **Open:** A rollback of the whole file system. The rename is not synced, so a power loss can hide the latest entries from this check.
- **Test:** `backup_that_is_copied_over_the_files_revives_no_gift`
