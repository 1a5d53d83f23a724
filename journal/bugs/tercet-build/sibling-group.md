# Another service's limit kept a worker's results out of the cache

Suspected by a model that reviewed [hidden-refusal](hidden-refusal.md), and shown with simulated counters.

**Cause.** The worker read `pids.events` and `memory.events` of each ancestor of its control group. Those include the refusals at the limits of all descendants, so a sibling
that reached its `TasksMax` made each running command run again, and the second time go uncached.

**Fix.** For an ancestor, the worker reads the `.local` file if the kernel has one. That counts only the ancestor's own limit. A kill for memory anywhere on the machine still counts.

**Test.** `command_runs_again_if_the_kernel_counts_a_failure_meanwhile`.
