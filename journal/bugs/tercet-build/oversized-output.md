# An output that fitted no shard ran its command 16 times

Found by a model that tested the operator's tools, and caused by [full-worker-jobs](full-worker-jobs.md). The action failed after 505 s.

**Cause.** The worker repeated the upload for 30 s, and the scheduler and the client each repeated the whole job four times.

**Fix.** If a shard's disk has refused the worker's last attempt, the job ends with `RESOURCE_EXHAUSTED`.

**Tests.** `command_whose_output_fits_no_shard_starts_once`, `action_whose_output_fits_no_shard_fails_after_one_start` and
`output_that_a_shard_refuses_for_a_while_is_stored_without_another_start`.
