# Queued calls hold the memory that their predecessors need

**Found by** the simulator's seeds with full memory, once a model that tested the pools had restored the bound on a call's stall.

**Symptom.** In 5 of 60,000 seeds, a detached call's arguments waited for memory for their whole retention, and its reference broke.

**Cause.** There were two cycles, of which K156 described only the first.

1. The calls behind large arguments took more than 1/64 of the limit, so the pool's minimum no longer admitted those arguments. Fixing that repaired two seeds.
2. The throttle counted a node's own large *arguments* as unacknowledged replies. So a session that waited to send them started no incoming
   call, those calls kept the pool of arguments, and the peer's large arguments waited for that pool. Two nodes that call each other through one
   session, or one that calls itself, stopped until a timeout. Fixing that repaired the other three.

**Fix.** The node counts the bytes of calls whose queue starts with a missing payload, and a waiting payload's minimum leaves them out. The pool
still stays within `max_buffered_bytes`. A payload on the initial credit is preempted if an earlier one of its session waits for memory. The throttle
counts only results. The simulator's bound is what it was.

**Wrong guess.** That the remaining three seeds had calls behind fences or promises. Counting those changed no seed, and would let every
handoff touch a counter that partitions share. Printing the queues showed that the calls were ready, and throttled.

**Remains.** Arguments that do not fit the whole limit beside the calls behind them (K156).

**Tests.** `receive_large_arguments_before_the_calls_behind_them_take_the_memory` and `start_calls_while_the_large_arguments_of_two_nodes_wait_for_each_other`.
