# One node's full disk failed the cluster's actions

Found by a model that tested the build cluster. One full worker of four failed 40% of the actions with `INTERNAL`. So did a full
shard, or one at its descriptor limit, for fewer.

**Cause.** An I/O error was never repeated. The failing worker had the least load, and a full shard could be given as the fallback.

**Fix.** I/O errors are transient. A scheduler avoids such a worker for 30 s, and gives a job another shard for each new `Output`. A client
checks a shard's space before an upload that it cannot repeat. A worker checks its disk before, during and after a command, whose result
does not count if the disk was full. A failure to start a command for lack of resources is the worker's, not the action's.

**Cost.** One more call for a streamed upload, and two probe files for each job plus ten a second.

**Tests.** `jobs_and_streams_avoid_a_worker_and_a_shard_whose_disks_fail` and `exit_code_on_a_failed_disk_is_not_the_result`.
