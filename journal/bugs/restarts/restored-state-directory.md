# A backup, a move or a power loss undoes a confirmed revocation

- **Found by:** models that tested restarts and operators' incidents.
- **Symptom:** A revoked gift worked again after a backup by hard links, a move or an unmount of the directory, a copy with the same inode numbers, or a power
  loss with a second fault. On an overlay, an unchanged directory lost its references.
- **Causes:** Replacements went by path. A marker that named another file passed. The header and the marker were not synchronized. The identity had the directory's
  inode number, and no generation without birth times.
- **Fix:** [One design](../../decisions/handoffs/state-directory.md), which also has the costs.
- **Test:** `tests/persistence/backups.rs`, `refuse_a_file_that_is_behind_its_marker`, and `tests/state_directory.rs` of `tercet-upgrade`
