# Stampedes delayed a light client, or overflowed a short queue

**Found by** the simulator, once its stampede ran more seeds than its test. A model that reproduced known bugs showed the standing queue on real processes.

**Symptom.** 13 of the seeds 100 to 159 failed, mostly with a light client's p99 of 53 to 219 ms against a limit of 50. Seed 14 with 500 workers dropped 3.4%
against a limit of 2%.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Each partition guessed its own base delay, perhaps behind the queue. | [A new session subtracts what all partitions measure](near-peer.md). |
| The first two to four transfers wrote 512 KiB each before the schedule started. | Three new sessions within 20 ms start it. Five within 30 ms was too late: three of five tried seeds still failed. |
| A long queue lengthened the rounds, so the gain never fell below 0.6, and bursts of acknowledgements raised the estimate meanwhile. | Only 40% of a long delay counts in the correction, and the estimate does not rise behind a standing queue. |
| Credits that pass a varying queue arrive together, and their bursts overflowed 5 ms. | A grant has three datagrams instead of eight while the queue is known to be short. Seed 14 fell from 3.3 to 1.6% by a similar change alone. |

The first gain is 1.25 instead of 2. Seeds 2, 5, 14, 104, 116, 131 and those that failed chose these values, so they are no independent evidence.
A smaller limit on bytes in flight and a higher penalty for loss did not help. A faster correction with a lower target failed the test with a foreign delay.

**Tests.** Seed 14 is in `stampede_fills_the_link_without_a_collapse`, and CI runs `tercet-sim run 60 --first-seed 100 --cluster stampede`.

**Open in 0.4.0.** On real processes (16 threads, 200 workers, 100 Mbit/s, a queue of 100 ms), the light client's p99 exceeds its limit of 50 ms again. Release 0.3 had 37, 48 and 51 ms. With paced
grants it was 52 and 105, and since those need a queue of 64 KiB, 63, 102, 104 and 106. The machine was shared. The cause was not found, and no commit between the releases was measured.
