# Writing to `/dev/stderr` truncated the log of a command

Found by a model that tested the clients. Earlier lines were lost, and NUL bytes appeared.

**Cause.** Standard output and error were regular files, which opening `/dev/stderr` truncates.

**Fix.** They are pipes, which the supervisor copies to the files. A failure to write a log is now the worker's, not the command's.

**Cost.** One copy of each log.

**Test.** `logs_are_complete_if_a_command_reopens_them`.
