# Writing to `/dev/stderr` truncated the log of a command

Found by a model that tested the clients. Earlier lines were lost, and NUL bytes appeared.

**Cause.** Standard output and error were regular files, which opening `/dev/stderr` truncates.

**Fix.** They are pipes, which the supervisor copies to the files. A failure to write a log is now the worker's, not the command's.

**Cost.** One copy of each log. `fsync` and `lseek` on a command's standard output now fail, as they do on a terminal. No descriptor gives
both: a file that cannot shrink (`F_SEAL_SHRINK`, `chattr +a`) makes `>/dev/stderr` fail, and a lease cannot delay the truncation while the
command has the file open. A lost log is silent and `>/dev/stderr` is common, so the pipes stay. Seeking and synchronizing worked in 0.2.0, so this is
a regression, but the earlier bug was worse: it cached a wrong log, whereas these calls return an error, as in any pipeline.

**Tests.** `logs_are_complete_if_a_command_reopens_them`. `command_can_synchronize_its_standard_output` is expected to fail.
