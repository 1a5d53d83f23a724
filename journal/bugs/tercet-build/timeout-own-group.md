# A command with its own process group escaped its timeout

Found by a model that tested the build cluster. `timeout 20000 sleep 20000` ran on after the action's timeout, and held its slot. A
Bazel test that still printed at its timeout changed its log between hashing and upload, which failed the build.

**Cause.** The worker killed one process group, which any process can leave.

**Fix.** Each command runs below a supervisor: the same program, as a child subreaper. Orphans become its children, and it kills
children until it has none, before it reports. It enforces the timeout itself, and takes the end of its standard input as a
cancellation or the worker's death. Control groups and PID namespaces were rejected because they need privileges or configuration.

The shell that led the command's group stays. It kills the group if the supervisor is killed, and a command that led the group itself
could not call `setsid`.

**Cost.** One more process for each command.

**Tests.** `tests/cluster/processes.rs`.
