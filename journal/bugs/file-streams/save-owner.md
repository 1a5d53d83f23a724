# `save` failed with `EPERM` in a process that had only `CAP_CHOWN`

- **Cause:** It gave the unnamed file to the earlier file's owner, and then linked it. With `fs.protected_hardlinks`, only an owner may link a file
  that it cannot both read and write.
- **Fix:** Link first. The file has mode 0600 until it gets the earlier file's rights. If the rename fails, the file is given back, so that
  its temporary name can be removed from a sticky directory.
- **Test:** `tests/api/files.rs`: `save_keeps_the_owner_with_no_capability_but_chown`, which has this effect only as root.
