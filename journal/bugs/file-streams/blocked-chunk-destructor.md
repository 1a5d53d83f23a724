# One blocked destructor keeps the chunks of all streams

**Found by** a model that tested the batched datagrams.

**Symptom.** While the destructor of one stream's `Bytes::from_owner` blocked, no chunk of any stream of that partition was dropped. Those chunks were
acknowledged, so no limit counted them, and a source that waits for its buffers stalled.

**Cause.** One task for each partition had replaced one for each stream.

**Fix.** That task spawns one for each chunk, which has at least 16 KiB.

**Test.** `blocked_destructor_of_a_chunk_does_not_delay_those_of_other_streams`.
