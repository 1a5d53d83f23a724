# A cancelled command kept running after a failure

Found by a model that tested the build cluster. After a shard's restart, a scheduler's death or a long partition, a cancelled command
held its slot for up to 6 h.

**Cause.** The only signal was the revocation of the job's first `Output`, which needs that shard, the scheduler and the session.

**Fix.** Every 2 s the worker asks the scheduler whether the job is revoked. If the scheduler does not answer, it asks the shard whether a
client waits for the result. After 16 s without either, it ends the job. The end of the scheduler's call cannot be the signal,
since a job must outlive its scheduler.

**Cost.** One small call every 2 s for each job.

**Test.** `cancellation_kills_the_command_after_a_restart_of_its_shard_or_scheduler`.
