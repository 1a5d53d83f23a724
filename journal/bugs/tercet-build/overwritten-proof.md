# Removing a lost shard could stop every write

Found by a model, as a test that hung in 2 of 20 runs.

**Cause.** A list removed the shard from a copy of the map that preceded the shard's proof of redundancy. The later generation won the merge without the proof, which no repair can renew for a silent shard.

**Fix.** A merge keeps the highest `redundant_epoch` of any generation. Every change already carried a proof that it knew, so the result is that of a change after the proof.

**Test.** `removal_from_an_outdated_map_keeps_the_proof_of_a_lost_shard`.
