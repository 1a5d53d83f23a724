# A worker that lost its disk during an upload blamed the shards

- **Found by:** a model that tested the gateway and the workers on real processes.
- **Symptom:** The action failed with `RESOURCE_EXHAUSTED` beside an idle worker and empty shards.
- **Cause:** Every `Io` error of an upload became `OutputRefused`, also the worker's own.
- **Fix:** Only a shard's reply becomes that. After its own error, the worker checks its disk, and the job is assigned again.
- **Test:** `job_whose_outputs_vanish_during_their_upload_is_assigned_again`.
