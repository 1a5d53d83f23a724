# Distant peers, and a configured link rate

**Conclusion.** Distant sessions take their distance from a nearby peer for a queue. A node with `link_mbit_per_s` corrects that guess, which lets `workloads/distant.toml`
pass; without the setting the correction made other stampedes worse, so the defect remains there (K62).

A new session cannot measure the queue behind which it starts, so it subtracts what the others measure, doubled, plus 4 ms. A scheduler at 1 ms gave the lowest base
delay, and each worker at 14 ms raised the guess of the next, up to 12 ms. The few correct sessions kept the lowest delay near zero, which hid the error. But the mean round
trip read 2 to 9 ms, so the limit on bytes in flight was erratic, and the queue's depth stayed at 8 ms where it was 1.5.

Single runs on a shared machine. The workload allows 19.5 s and 1%. Plain TCP takes 18.1 s, with a residents' p99 of 324 ms.

| | Last transfer, s | Dropped |
|---|---|---|
| Without a correction, three runs | 19.9 to 21.8 | 1.7 to 2.4% |
| The same with `link_mbit_per_s = 600` | 22.8 | 3.3% |
| Each sample corrects its session's guess to twice the node's lowest delay | 24.9 | 0.8% |
| The same with `link_mbit_per_s = 600` | 18.1 | 0.1% |
| Only errors of 6 ms are corrected, and a burst may last 1 ms; 1.5 ms | 21.5; 21.8 | 1.0%; 1.1% |
| The same with a burst of half the queue's depth | 20.4 | 1.0% |
| The same on quieter cores, with that burst only above 50 MB/s on a long round trip | 17.8 | 0.9% |
| Errors of 6 ms are corrected only with `link_mbit_per_s = 600`, with the old burst (chosen) | 18.1 | 0.4% |

- **Correcting every error** failed 9 of 40 simulated stampedes: one low sample raised the base delays of all sessions. With the threshold those nine pass, but three others in the tests fail. It therefore applies only with a configured rate.
- **The correct depth slowed the node.** A burst was a quarter of the depth, so 0.4 ms, and the timer ticks each millisecond. The node used a third of its rate, and so learned nothing.
- **Half of the depth on every link** failed one of 60 stampedes, and two tests at 20 Mbit/s. The burst is unchanged.

So the default can pass as well, once the correction no longer harms the stampedes of nearby peers. It could require the same error in several rounds.

The setting is the first and the highest rate, less 6% for headers. The controller still runs below it, so a value that is too high costs about a second of losses. It is off by default
because an interface's nominal speed is often not what a virtual machine gets.

## Paced grants on a distant path

With paced grants, the workload failed again: 24.1 s and 3.0% dropped on an idle machine. A trace showed that the queue, 3.5 ms with the emulated link's burst, counted as deep. While grants were paced,
the node then used 40 to 80% of the link, and small ones had filled it. Paced grants now need a queue of half the round trip. The standing delay counts up to 4 ms, so there are none beyond 8 ms without `link_mbit_per_s`.

Single runs on eight shared cores, on which the shard waited for its core for 16 to 39% of the time:

| | Last transfer, s | Dropped |
|---|---|---|
| Paced grants, three runs | 19.9, 20.4, 24.9 | 2.3, 2.9, 4.0% |
| None (chosen); the second run on four cores | 18.6, 19.9 | 1.5, 1.5% |
| Also, loss slows the estimate's rise | 20.7 | 2.0% |
| The same with a linear penalty for loss behind a queue | 19.9 | 1.6% |
| No rise of the estimate behind a tenth of the queue's depth | 21.2 | 1.5% |
| The round trip adds at most 15%; 5% of the depth to the target delay | 20.7; 20.7 | 1.9; 1.2% |

**The limit of 1% dropped stays missed.** The estimate follows the highest throughput, and stands 3 to 4% above the link's. On a round trip of 14 ms, a millisecond of delay lowers the rate by only 2.5%,
so the queue stands 1 to 2 ms above its target, near its end. No variant was better beyond the noise.
