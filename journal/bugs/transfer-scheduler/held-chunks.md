# After one short transfer, most waiting downloads held a chunk

**Conclusion.** A few short replies made the node predict that each new stream would end before the rest of a chunk. New sources then passed the streams that held one, until
most held 128 KiB. The rank of a holder is now halved for every four queued holders, which bounds their number.

**Found as** a growth of 339 to 394 MiB in three fleet runs of `stampede-download.toml`, against 63 on one machine (K185).

**Cause.** A stream of unknown length ranks by the lengths of recent transfers, and a partly written chunk by its rest. In a stampede's first seconds no download has ended, so
the only lengths are those of replies over 8 KiB, which become payloads on a contended link. It takes both such a reply and a grant that is well below a chunk. The fleet's seed is 64, and one
machine's is 63. A grant is 200 µs of the rate, so on loopback it covers a chunk.

| 1,500 workers, MTU 60,000, round trip 2.6 ms, a sixth of the shard's core taken; single runs | Most holders | Growth, MiB |
|---|---|---|
| Seed 64, 800 Mbit/s | 1,087 | 157 |
| Seed 63 with 3% of long replies instead of 0.5%, 800 Mbit/s | 254 | 51 |
| Seed 64, 2,500 Mbit/s | 84 | 29 |
| 23 real machines and 2,000 workers; the estimate rose from 15 to 460 MB/s within a second | 87 | 45 |

With the fix, the first row's growth is 22.5, 23.6 and 24.6 MiB, against 153 and 188 in the old build's runs between those. Seeds 71 to 73 give 23 to 30. In the first test below, 196 of 196 streams held a chunk before it.

The large fleet's reports were gone, and the small one stayed within the limit. That the large one had this cause is therefore inferred from its seed, its rate of about 300 MB/s, and the size.

**Wrong guesses.** With seed 63, none of these exceeded 61 MiB for 1,000 to 2,000 workers, or 90 MiB for 5,000: the delay and the MTU, `rehearse-fleet.sh`, pauses of the shard, the forwarder on
the shard's core, 1 to 5% of loss, a step in the delay, and the fallback regime that those cause. Socket buffers stayed under 3 MiB. A waiting session itself takes about 9 KB.

**Not chosen.** A fixed weight bounds nothing for large chunks. If every holder went first, a source with chunks of 64 MB would delay all short transfers. With up to four holders, the order is unchanged.

**A second leak.** A grant for the rest of a chunk earns no priority for the next one. That also applied to a chunk which the flow began with an exemption, so one to five flows kept theirs for seconds.

**Tests.** `limit_the_held_chunks_after_a_short_transfer` and `rank_a_chunk_that_an_exemption_has_begun`.
