# Pauses, varying delay or foreign loss held the transfer rate down until gifts timed out

**Found** in the journal's open problems, and reproduced by a model (`short-pauses`, `varying-delay`, `slow-session`).

**Symptom.** A giver fills 20 Mbit/s with uploads, and makes large calls with a gift behind each. With pauses of 25 to 100 ms, 14% of the link was used and 72 of
120 gifts timed out. With a delay of 25 to 100 ms it was 36%. With a constant 60 ms the link was full, but 3 to 57 of 320 gifts timed out. Beside ten BBR flows and a queue of
5 ms, transfers got 1%.

**Cause.** The controller said when to slow down, and had no floor: whatever lowered the rate lowered the throughput, which lowered the estimate. A pause counted as a period
without throughput, and its time was lost. In the third case TCP hid its losses, the rate stayed above the link's, and the kernel shared the link instead of the schedule.

**Fix.** A pause of the node is no sample. If congestion lasts, `transfer/fallback.rs` holds the rate at 70% of the throughput for an interval. If it remains, the floor cycles around the
highest recent throughput. Payloads then start without a grant, and about three streams at a time share a window, of which delayed payloads take their part. The time of a pause can be made up for.

**Options.** One to three runs each, on a busy machine. Each cell has the share of the link and the slowest gift; at 10 s gifts time out.

| Design | Pauses | Varying delay | Constant 60 ms |
|---|---|---|---|
| No schedule at all | 90%, 10 s | 82%, 5.5 s | 94%, 10 s |
| Only a floor from the throughput | 42%, 10 s | 74%, 9.3 s | 91%, 8.5 s |
| Also large grants, and making up for pauses | 90%, 10 s | 82%, 6.2 s | 95%, 10 s |
| Also payloads without a grant | 68 to 77%, 10 s | 64 to 76%, 8.9 s | 83%, 7.5 s |
| Also a window of 0.2 s for streams | 40 to 50%, 10 s | 30 to 56%, 6.8 s | 79%, 5.6 s |
| Also [a connection for lossy datagrams](reordering.md) | 61%, 2.0 s | 47 to 55%, 4.3 s | 82%, 5.3 s |
| The same with 0.4 s and higher gains | 78%, 3.5 s | 67%, 5.7 s | 88%, 4.1 s |
| That, without a ceiling for late bytes | 79%, 3.6 s | 71%, 5.8 s | 92%, 10 s |

A floor that rose and fell with each interval's throughput sank in the noise, so it uses a maximum. Without the test at 70%, the fallback kept itself alive with its own losses, and 37 of 60 stampedes failed.

**A regression.** A model that tested the fix found that results of 1 MB, which filled the link without grants, left an older stream 0.02 to 1.7% instead of 5%, and stalled a stream of 100 KB for 30 s.
Payloads that use up their advance now need grants for 2 s, and are ranked by their true remainder. That gave 2 to 3%, but 0.7% and up to 18 s on 100 Mbit/s, so the time doubles while that repeats: 3 to 6%, and mostly under 2 s (at most 9.5 s).
A fixed limit of 70% of the throughput for those payloads left 0.6 to 1.4%.

**What remained.** [A constant 60 ms](slow-session.md) still had timeouts in one of six runs, and the share [beside BBR flows](foreign-loss.md) was 4 to 33%.

**Cost.** On a busy machine, 5,000 downloads of 100 KB took 12.3 s against 11.7 s before, and uploads 10.9 s against 11.3 s (one run each). One more mechanism: the delay controller had to stay, because only it keeps a stampede's queue short. In the fallback, small calls see the queue and the losses that TCP causes.

**Tests.** The simulator's `cluster/invariants.rs`, and `recover_from_the_minimum_rate_under_a_delay_or_loss_that_does_not_respond`.
