# A job that waited for space failed or starved, although a worker had room

Found by a model that tested the operator's tools. Both are regressions of [large-neighbors](large-neighbors.md).

**Causes.** Once every worker had refused a job, the scheduler chose by load alone, so it never asked the busiest one again. Beside a small idle worker the job failed after 32 s.
A job also got its slot just when its predecessor began to upload, found that one's files, and gave the slot to the next job. It did not start in 90 s.

**Fix.** Once every worker or scheduler has failed a job, it goes to the one that failed it longest ago. For a job that must run alone, the workers that had no space go last.
A job keeps its slot for up to 30 s while finished jobs still have files.

With plain rotation, two jobs that kept interrupting each other ended up waiting to run alone behind another worker's long jobs. Putting the interrupting worker first
made a job return to it five times beside an idle one, as a model that reviewed the fix found.

**Open.** Over about 35 workers that are too small use up a job's 30 s of retries before it returns to a large one. A job that must run alone tries a worker
that stays full for 30 s, until the client submits it again, if the others have refused it before. Asking those sooner could leave it behind their long jobs.

**Tests.** `job_that_every_worker_has_refused_returns_to_the_busier_one`, `interrupted_job_returns_to_a_worker_that_has_lost_or_refused_it`,
`job_that_must_run_alone_avoids_a_worker_without_space` and
`job_keeps_its_slot_until_a_finished_neighbor_has_freed_its_space`. `job_waits_for_one_large_worker_among_many_small_ones` and
`job_that_must_run_alone_leaves_a_worker_that_stays_full` are expected to fail.
