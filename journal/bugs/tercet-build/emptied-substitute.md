# An emptied shard did not get back the copies that it had in place of a full one

Found by a model that tested the replicas. 111 of 400 blobs kept one copy.

**Cause.** A repair for a restarted shard covered only the keys of which it is a candidate.

**Fix.** Whoever places a copy beyond the candidates tells each holder of that file, which includes it in every repair. That costs one call for such a write.

**Test.** `emptied_shard_gets_back_the_copies_that_it_had_in_place_of_a_candidate`.

The test then showed a second hole: a shard that got a copy during its catch-up did not pass it on if the sender lost its disk. It now remembers those copies too.
