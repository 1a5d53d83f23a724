# A command that hid a refused allocation or `fork` was cached as a success

A limit of [brief-full-disk](brief-full-disk.md), listed by the model that made that fix. `dd bs=1500M 2>/dev/null | wc -c` printed 0 on a
worker with `ulimit -d`, and that result was served to everyone.

**Cause.** The worker knew of a refusal only from standard error, and from the kernel's count of kills.

**Fix.** Three more signs make a job run again on another worker, and keep its result out of the cache:

- The counts in `pids.events` and `memory.events` change, for the worker's control group or an ancestor.
- The user has three quarters of `RLIMIT_NPROC` in use. The supervisor lowers its own limit to that, and tries to start a thread every 10 ms
  and at the command's end, if the machine has that many threads.
- The worker has a limit on address space, data, file size or CPU time, or overcommit is off. The kernel counts no refusal there, so any command can have had one.

**Cost.** A worker of the last kind caches nothing, and its jobs run twice. They also need a scheduler to finish: a shard would hand the client the first
attempt ([discarded-attempt](discarded-attempt.md)). A model that reviewed the fix found that, and
`job_on_a_worker_with_a_limit_outlives_the_last_scheduler` is expected to fail. Refusing all jobs there was rejected: it would stop every build on a
cluster with a generous `ulimit -v`.

**Open.** If the second worker shows a sign too, the result is returned, uncached: a sign is no proof, and must not fail a healthy action.
`command_that_hides_a_lack_of_memory_has_no_result` is expected to fail. Some refusals leave no sign, and are still cached: a burst of forks that starts and ends between two samples, the
limits on descriptors and stack, which every worker has, and an allocation beyond the machine's memory and swap. Only the result of each system call
shows them. A seccomp filter does not see results, and `ptrace` excludes the debuggers and leak sanitizers that tests run.
`command_that_hides_a_lack_of_descriptors_reports_a_lack_of_resources` is expected to fail.

**Tests.** `result_of_a_command_that_hides_a_lack_of_memory_is_not_cached`, `command_that_hides_a_lack_of_memory_runs_on_a_worker_without_a_limit`,
`command_that_hides_a_refused_fork_reports_a_lack_of_resources` and `command_runs_again_if_the_kernel_counts_a_failure_meanwhile`, which also covers
the count of kills. The last two need user namespaces.
