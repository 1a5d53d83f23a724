# A killed supervisor left its command's processes

A limit of [timeout-own-group](timeout-own-group.md), listed by the model that made that fix. A process in a session of its own ran on.

**Cause.** The supervisor's orphans became children of `init`.

**Fix.** The worker is a subreaper too. After a supervisor has failed, it kills each child that is no supervisor, until none is left.

If both get SIGKILL at once, only the shell that leads the command's group is left, and it killed only that group. A control group or a PID
namespace needs privileges, and a daemon changes its directory, descriptors and environment. It keeps its resource limits, though. The supervisor
now sets the soft `RLIMIT_LOCKS`, which Linux does not enforce, to a random number, and the shell kills each process that shows it in `/proc`.

**Cost.** `ulimit -a` prints another number in each run. A process escapes if it resets that limit or the shell is killed too, and
the worker and the supervisor both get SIGKILL.

**Tests.** `daemon_ends_when_its_supervisor_is_killed` and `daemon_ends_when_its_supervisor_and_worker_are_killed`.
