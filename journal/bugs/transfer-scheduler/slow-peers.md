# Slow peers delayed the first transfer of a fast one

**Found by** a model that tested the transport. Release 0.2.0 has it too.

**Symptom.** Sixteen clients download through one remote link of 16 Mbit/s. Another client's download of 2 MB then took 1 to 20 s instead of 14 to 69 ms.

**Cause.** While only slow peers transfer, the node's one rate converges on their bottleneck. Delay and loss cannot tell that from the node's own link, so the fast peer's
grants came out of that rate, in turn with the others.

**Fix.** Only a probe can tell them apart. A transfer that joins a schedule of at least 1 s gets a slow start outside of it, from 16 KiB (`transfer/exemption.rs`). That ends at the first
queue or loss on its path. If it was twice as fast as the whole schedule, the rate restarts from its throughput. With the first version, the downloads took 8 to 42 ms, and uploads 5 to 39 ms. Results of 2 MB took 10 to 52 ms, but 3 of 16 took up to 0.4 s
on a busy machine.

**A regression.** That version kept a fast transfer exempt despite a queue. A model that reviewed it found that a long one then filled the node's own link, and held the others at the slow
peers' rate: a download of 2 MB took 15 to 24 s. It now takes 0.3 to 0.4 s.

**Cost.** One more mechanism. On the node's own link, up to two exemptions a second fail, and each lengthens the queue for a round trip. If slow peers start more transfers than that, a fast one may get none.

**Tests.** `slow_peers_do_not_delay_the_first_transfer_of_a_fast_one` and `long_transfer_that_joins_slow_peers_leaves_the_link_to_a_short_one` in the simulator.
