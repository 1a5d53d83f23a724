# A paused save reports a missing file after its lock was broken

**Found by** a model that paused `tercet fetch` at a random point, started another to the same path, and resumed the first after 4.9 to 6.2 s.

**Symptom.** In all 72 runs the second fetch succeeded, and the file was its whole content. In 5, the first one failed with "No such file or directory" for
the destination, instead of `Superseded`.

**Cause.** It completed before its next heartbeat, and renamed the data file that the second fetch had removed.

**Fix.** That error is `Superseded` if the lock is no longer the fetch's own.

**Test.** `save_that_completes_before_it_notices_its_broken_lock_ends_as_superseded`.
