# A node could not listen on the address of one that had just shut down

- **Found by:** one run of CI, in `published_references_are_restored_within_max_concurrent_loads`.
- **Symptom:** `start` failed with `AddrInUse` right after `shutdown` had returned.
- **Cause:** Another thread was spawning a process. The child has a copy of every descriptor until its `exec`, so the port outlives
  the node's `close`. Any program that spawns processes can meet this. Of 3,000 cycles of start and shutdown, none failed alone, and
  1,092 failed beside two threads that ran `true`. So `shutdown` does close its own descriptors.
- **Fix:** `start` repeats a bind that fails with `AddrInUse` for 3 s. It did so for 1 s under systemd only. The cost is that a real
  conflict is reported 3 s later.
- **Rejected:** `shutdown(2)` releases a TCP listener in every process, but no call unbinds a UDP socket. `SO_REUSEADDR` on UDP would let
  two running nodes share a port. A wait in `shutdown` would need a probing bind, which conflicts with the next process.
- **Not affected:** The state directory's lock is an `fcntl` lock, which a child does not inherit, and its reservation is unlocked explicitly.
- **Tests:** `start_waits_for_an_address_that_is_still_bound`. Other tests bound an ephemeral port again or expected it to stay closed,
  although any wildcard socket can take it. They now use `allocate_address`.
