# The reserved results of dead callers stop healthy ones

**Found by** a model that killed one of three processes of 20 callers each, whose results of 900 KB were reserved on a host of 32 MiB.

**Symptom.** The host started no call for 30 s, and 21 calls of the healthy process timed out.

**Cause.** A reserved result was never discarded, so those of the killed callers filled the pool until their timeouts.

**Fix.** It is discarded like any other once its caller's port is closed.

**Remained.** [Paused callers](reserved-results-of-paused-callers.md), and dead ones whose ports report nothing (K197).

**Test.** `discard_the_reserved_results_of_a_caller_whose_port_is_closed`.
