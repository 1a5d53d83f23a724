# A job that waited for space failed or starved, although a worker had room

Found by a model that tested the operator's tools. Both are regressions of [bug-large-neighbors.md](bug-large-neighbors.md).

**Causes.** Once every worker had refused a job, the scheduler chose by load alone, so it never asked the busiest one again. Beside a small idle worker the job failed after 32 s.
A job also got its slot just when its predecessor began to upload, found that one's files, and gave the slot to the next job. It did not start in 90 s.

**Fix.** Once every worker or scheduler has failed a job, it goes to the one that failed it longest ago. A worker that has interrupted it is exempt: in a first attempt
without that, two jobs that kept interrupting each other ended up waiting to run alone behind another worker's long jobs. A job keeps its slot for up to 30 s while finished jobs still have files.

**Tests.** `job_that_every_worker_has_refused_returns_to_the_busier_one` and `job_keeps_its_slot_until_a_finished_neighbor_has_freed_its_space`.
