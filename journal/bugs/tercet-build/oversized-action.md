# An action that overflowed a disk ran 123 times

Found by a model that reviewed the fix of [full-worker-jobs](full-worker-jobs.md), which caused it. Each start filled a worker's
disk, and so also interrupted the other commands there. An input link with an empty target was repeated likewise.

**Cause.** Every I/O error of a worker was repeated for 30 s, by the scheduler and again by the client, even if the command had caused it.

**Fix.** A failure after the command's start is counted separately. The fifth ends the job with `RESOURCE_EXHAUSTED`. An empty link target
is invalid.

Five starts were still enough to fail the healthy actions of a cluster with one worker, as a model that tested the operator's tools found.
An interrupted job now reports the size of its files, and a worker with less free space refuses it. That needs no guess at which job
filled the disk: the size is a true lower bound for each, and only a large one excludes workers. An unlinked file has no size to report, so a job
also runs alone after three interruptions.

**Open.** The neighbors start again at least once, since any of them can have lost a write. Letting those finish that exit with 0 would
cache truncated outputs. `RLIMIT_FSIZE` bounds only single files and breaks sparse ones, and quotas need privileges. A command that breaks
its worker in another way still starts five times. One start is not possible: a worker that finds a job's log deleted sees the same whether
the command or a cleaner of temporary files did it, and only the repetition tells them apart. Failing at once would make a machine's failure the action's result.

**Tests.** `job_that_has_filled_a_disk_does_not_start_on_a_smaller_one`, `job_that_is_interrupted_three_times_runs_alone`,
`command_that_makes_every_worker_fail_starts_five_times` and
`invalid_jobs_are_refused`. `command_that_makes_its_worker_fail_starts_once` is expected to fail.
