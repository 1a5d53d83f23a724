# A discarded result reached the client after its scheduler was killed

Found by a model that reviewed [brief-full-disk](brief-full-disk.md). The client got the output of the attempt that had lacked memory.

**Cause.** The worker had committed that result at a shard, where a client without a scheduler takes the first.

**Fix.** A worker does not commit a result that shows a lack of resources. Without a scheduler, the client submits the job again.

**Test.** `result_that_a_scheduler_has_discarded_does_not_return_after_its_death`.
