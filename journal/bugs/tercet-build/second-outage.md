# A long action got no retry at its second outage

Found by a model that tested the operator's tools. The action failed with `UNAVAILABLE` within 0.3 s, although every node was serving again.

**Cause.** The client and the scheduler each counted the 30 s of retries from a job's first failure, however long it had run since.

**Fix.** The period starts again when a scheduler or worker fails that has had the job for 5 s. That happens five times at most, since a job can
be what kills its workers. An error that the node itself returns starts no new period, because it has had its own.

**Tests.** `client_repeats_a_job_after_each_of_several_outages` and `scheduler_repeats_a_job_after_each_of_several_outages`.
