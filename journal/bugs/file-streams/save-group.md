# `save` let another group read a private file

- **Found by:** a model that tested the client helpers.
- **Symptom:** A file of mode 0640 got the process's group. A symbolic link was replaced instead of its target.
- **Cause:** Only the mode was copied, and the link was followed only for that.
- **Fix:** Owner, group, mode and ACL are copied. If the group cannot be set, the group and others get only the rights that both
  had. Links are followed, except those to file descriptors.
- **Test:** `tests/api/files.rs`: `save_keeps_owner_group_and_mode_or_narrows_the_mode`, `save_keeps_the_access_control_list`,
  `save_follows_symbolic_links_except_those_of_descriptors`.
