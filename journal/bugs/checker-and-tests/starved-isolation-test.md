# An isolation test timed out on an overloaded machine

**Found by** a run of the suite beside other load: `thousands_of_concurrent_streams_on_one_reference_succeed` exceeded the harness's 55 s.

**Cause.** The machine, not the system. The test needs 7.9 s of CPU time, and beside 20 busy loops it passed in 166 s without that limit.

**Tried and undone.** Counting no time without a core toward the limit. The limit is below the lease, so that a hang is reported before the
lease ends it, and the change lost that on a busy machine. The test therefore needs about a seventh of a core.
