# A command that failed on a nearly full disk was cached as a success

Found by a model that tested the operator's tools. `sort | tail` with 8 MiB free exited with 0 and an empty output, for 25 of 72 actions. A
tool that lacks memory or processes does the same.

**Cause.** The worker sampled its free space every 100 ms against 1 MiB. `sort` filled the disk and removed its files between two samples.
Only the command sees the error itself.

**Fix.** A worker keeps a reserve of 16 to 256 MiB, and samples every 10 ms. Since no sampling is complete, it also looks for the C library's
messages in the last MiB of standard error, and at the kernel's count of kills for memory. Such a job runs once more on another worker, and
such a result is never cached. A false alarm thus costs time, and never fails an action.

For a command that hides the error, see [hidden-refusal](hidden-refusal.md).

**Tests.** `tests/cluster/resources.rs` and
`result_that_reports_a_lack_of_resources_on_every_worker_is_not_cached`.
