# A scheduler that reached no shard or worker failed healthy actions

Found by a model that tested the operator's tools. 2 to 4 of 100 actions ended with `UNAVAILABLE` beside a healthy scheduler.

**Cause.** The gateway chose by load alone, so all four submissions could go to that scheduler. A scheduler chose its workers likewise.

**Fix.** A job avoids each scheduler and worker that has failed it, unless no other is left. The gateway also avoids such a scheduler for 30 s.
Other jobs do not avoid such a worker, since one shard that is down would then move all load to the few that have not failed yet.

**Tests.** `job_does_not_return_to_the_scheduler_that_has_failed_it` and `job_does_not_return_to_the_worker_that_has_failed_it`.
