# Slow peers delay the first transfer of a fast one (open)

**Found by** a model that tested the transport. Release 0.2.0 has it too.

**Symptom.** Sixteen clients download through one remote link of 16 Mbit/s. Another client's download of 2 MB then takes 1 to 20 s instead of 14 to 69 ms. Further ones that follow at once are fast.

**Cause.** While only slow peers transfer, the node's one rate converges on their throughput, and the fast peer's grants come out of it until it has grown.

**No fix was tried.** The rate would have to tell a queue that all current peers share from the node's own link.

**Test.** `slow_peers_do_not_delay_the_first_transfer_of_a_fast_one` in the simulator is expected to fail: 792 ms against 16.
