# A first call's wait in the host's socket was reported as the fence

**Symptom.** With shards that paused for 1.5 s, and givers that made no call at all, the grid's jobs took 198 ms on average, of which
`fence` had 196. A later call on the same reference showed its wait as `host_queue`.

**Cause.** The host dates a call by the kernel's timestamp, and reported all time from then until the export opened as the fence. The
certificate waits in the same socket, so the export cannot open before the host reads both.

**Fix.** The fence starts when the host reads the call. The time before that is a part of the queue.

**Tests.** `count_a_first_calls_wait_in_the_socket_as_queue_and_not_as_fence`, and `pause_of_the_hosts_appears_as_their_queue_and_not_as_a_fence`.

**Consequence.** [The fleet's table](../../measurements/time-of-the-main-job.md) blamed the fence for slow jobs on a machine whose cores the
hypervisor withheld. Much of that time was probably this wait.
