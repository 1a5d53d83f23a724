# After `chown -R`, every fetch into a directory failed

- **Found by:** a model that tested the command.
- **Cause:** A partial directory of another owner was an error.
- **Fix:** Its partial files are removed, and it is created again. If that is not permitted, the next of four names is used. The owner that a new file gets
  counts as this user, for file systems that map all users to one; no test has such a file system. All access goes through the open directory, and follows no link.
- **Test:** `partial_directory_of_another_user_is_neither_used_nor_an_obstacle`. Only root runs its `chown`.
