# A second successor took the lock from the one that had the sockets

Found by starting three successors at once. Without any fault, one of them failed with "Address already in use". With the first successor paused, that always happened.

**Cause.** Every waiting process polls the lock. One without the handover obtained it first, and started a generation, so the successor with the record had to refuse that.
It then could not bind, because the other had the sockets. Unredeemed gifts failed, but no certificate could work twice.

**Fix.** A successor holds a shared `flock` on the directory from the first probe until it has the lock. A process without a handover gives the lock back while
that is held, until its own timeout. Passing the lock itself is impossible, since an `fcntl` lock belongs to a process.

**Tests.** `concurrent_successors_take_over_in_turn`, `second_successor_leaves_the_lock_to_a_paused_one_that_has_the_record`.
