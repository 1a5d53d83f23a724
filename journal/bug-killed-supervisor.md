# A killed supervisor left its command's processes

A limit of [bug-timeout-own-group.md](bug-timeout-own-group.md), listed by the model that made that fix. A process in a session of its own ran on.

**Cause.** The supervisor's orphans became children of `init`.

**Fix.** The worker is a subreaper too. After a supervisor has failed, it kills each child that is no supervisor, until none is left.

**Open.** If both get SIGKILL at once, only the first process group ends. Only a control group or a PID namespace outlasts them, and those
need privileges. A service manager provides one.

**Tests.** `daemon_ends_when_its_supervisor_is_killed`. `daemon_ends_when_its_supervisor_and_worker_are_killed` is expected to fail.
