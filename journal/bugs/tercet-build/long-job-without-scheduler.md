# A job's result was abandoned 31 s after the last scheduler died

Found by a model that tested the build cluster. The client reported `UNAVAILABLE` while the command ran on.

**Cause.** The failure of the resubmission also ended the wait at the shards.

**Fix.** Before it gives up, the client asks the shards whether a worker has recently checked for a waiting client. If so, it continues.
At first both sides took a suspect shard's silence for a "no", so short pauses of the shard still lost the job. They now await its answer.

**Test.** `long_job_outlives_the_resubmissions_of_its_client`.
