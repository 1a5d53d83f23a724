# Actions that fitted on every worker, but not together, failed

Found by a model that tested the operator's tools. 4 to 8 of 16 ended with `RESOURCE_EXHAUSTED`.

**Cause.** A worker compared an interrupted job's size with the space that was free at that moment, and the scheduler repeated the refusal for only 30 s.

**Fix.** A worker reports whether the job would fit without the files of its other jobs. If so, the scheduler assigns it again every second, without a limit.
Running it alone instead was rejected: a job that fits nowhere would then block each worker's queue in turn.

Waiting at the worker was tried first. A model that reviewed it showed a job that waited behind long ones while another worker was empty.

**Test.** `job_waits_for_the_space_of_its_neighbors_only_if_it_then_fits`.
