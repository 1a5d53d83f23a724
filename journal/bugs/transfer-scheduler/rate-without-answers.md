# Peers that stopped during their transfers sank the node's rate

**Found by** a model that tested the core. Release 0.2.0 has it too.

**Symptom.** Callers were killed or paused during calls of 2 MB. Healthy calls of 4 MB then took 37 to 62 s.

**Cause.** Without a new sample, the controller kept the last delay. If that was above the target, grants to the stopped peers looked like a standing queue
without any throughput, and the rate fell to its minimum of 250 KB/s. Their remaining bytes were then granted at that rate, before the longer calls.

**Fix.** The capacity changes only within two round trips of a sample.

**Test.** `keep_the_rate_while_no_peer_answers`.
