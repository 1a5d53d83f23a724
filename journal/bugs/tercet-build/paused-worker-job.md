# A paused worker abandoned a job for which a client waited

Found by a model that tested the operator's tools. The only scheduler was killed, and the worker was then paused for 20 s.

**Cause.** The pause counted as time without a waiting client, and the worker ended the job without asking the shard again.

**Fix.** Only a call that starts after the timeout can end the job. An abandoned job runs up to 2 s longer.

**Test.** `job_without_a_scheduler_outlives_a_pause_of_its_worker`.
