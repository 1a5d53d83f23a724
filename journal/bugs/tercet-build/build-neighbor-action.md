# A truncated output was cached if another job noticed the full disk first

Found by a model that tested the clients: 15 of 120 healthy actions beside one that filled the disk.

**Cause.** Each job sampled the disk by itself. The first to see it full was removed, which freed the space before the others' samples.

**Fix.** A failed check ends every job of the worker. A probe that fails on the worker's own descriptor limit no longer counts.

**Test.** `failed_check_of_one_job_ends_the_others`.
