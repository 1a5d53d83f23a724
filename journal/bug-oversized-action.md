# An action that overflowed a disk ran 123 times

Found by a model that reviewed the fix of [bug-full-worker-jobs.md](bug-full-worker-jobs.md), which caused it. Each start filled a worker's
disk, and so also interrupted the other commands there. An input link with an empty target was repeated likewise.

**Cause.** Every I/O error of a worker was repeated for 30 s, by the scheduler and again by the client, even if the command had caused it.

**Fix.** A failure after the command's start is counted separately. The fifth ends the job with `RESOURCE_EXHAUSTED`. An empty link target
is invalid.

**Cost.** Such an action still interrupts its neighbors up to five times, since their outputs can be truncated too.

**Tests.** `command_that_makes_every_worker_fail_starts_five_times` and `invalid_jobs_are_refused`.
`command_that_makes_its_worker_fail_starts_once` is expected to fail.
