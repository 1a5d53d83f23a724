# With `immutable`, a file of `/proc` was sent as empty

- **Found by:** a model that tested the command.
- **Cause:** Its reported length of 0 was taken as its end.
- **Fix:** Such a file is read once when it is opened, and refused if it has content.
- **Test:** `immutable_file_with_a_false_length_of_zero_is_refused`.
