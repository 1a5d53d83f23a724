# Jobs left a worker with a stalled disk at four every 15 s

Found by a model that tested the operator's tools. A build of 6 s took 119 s.

**Cause.** Each queued job waited for a slot, and then for a probe of its own.

**Fix.** A failed probe sends every job of the worker back to its scheduler.

**Test.** `failed_check_of_one_job_ends_the_others`.
