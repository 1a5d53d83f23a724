# Workers that were briefly short of descriptors failed healthy actions

Found by a model that tested the operator's tools, and caused by [oversized-action](oversized-action.md). Half of 64 actions ended with
`RESOURCE_EXHAUSTED` within a second.

**Cause.** A process that could not start counted as one of a job's five interruptions, and those were repeated without a delay.

**Fix.** Only a failure after the command's start counts, and the delay after one grows from 0.5 to 4 s.

**Test.** `job_waits_while_no_worker_can_start_a_process`.
