# Foreign delay

**Conclusion.** A drain measures the delay that others cause, and transfers keep their own queue above it.

## Problem

The [transfer scheduler](transfer-scheduler.md) probed at 1.15 times its estimate every 160 rounds. Behind TCP's queue that was every
2.4 s, so its share stayed near its initial one. The same probes overflowed short queues, and links that were busy in both directions.

Several reported misses were artifacts of busy cores. On idle ones, that controller already had 1.08 with a 5 ms queue.

## Decision

There are no probes. The estimate follows the throughput, downward only behind a standing queue. If the throughput falls and the queue
stays, the node sends 40% for one round, and takes the remaining delay as foreign. Its target lies half of that delay higher.
Copa also asks whether the queue responds, but then switches to a loss-based mode; here one rule covers TCP, jitter and a busy CPU.

A drain removes more of the queue the larger the node's share is. So the target is above the present delay for a small share, and below
it for a large one, whatever the queue's depth.

Medians and ranges of three alternating runs on eight idle cores. Times are multiples of the link's.

| Case | Probes | Drain |
|---|---|---|
| Share beside ten CUBIC flows | 24% (21–27) | 46% (40–49) |
| Share beside ten BBR flows | 50% (39–50); 26% in an earlier run | 47% (47–48) |
| The same with a 5 ms queue, where 14% is dropped | 6% (6–8) | 1% (1–2) |
| Share of a 1 GiB download | 9.6% (9.3–9.9) | 11.7% (11.7–11.9) |
| 5,000 downloads | 1.17 (1.16–1.18) | 1.14 (1.13–1.18) |
| Their first result's p99, ms | 17 (16–19) | 25 (24–60) |
| Queue of 1 ms | 1.20 (1.20–1.22) | 1.11 (1.11–1.12) |
| The same at 100 Mbit/s | 2.35 (2.18–3.33) | 1.29 (1.27–2.85) |
| Both directions | 1.15 (1.15–1.17) | 1.14 (1.12–1.24) |
| Jitter of up to 4 ms | 1.12 (1.09–1.21) | 1.12 (1.11–1.12) |
| Median job of uneven sizes, ms | 33 (32–43) | 22 (21–22) |

The columns are c4c4bc4 and c84786e, which also differ in their streams and driver. The 100 Mbit/s row has 25f5785, whose grants
shrink to three datagrams behind a short queue; with eight it was 3.9 (3.5–5.2).

The long transfer's share had another cause. A flow's limit on bytes in flight is 0.5 ms of the link, and a round trip took 4.5 ms.
The oldest flow may now have four times that limit. The gain of uneven sizes was not separated from paced sessions skipping slow start.

## Options

A throwaway packet model ran the controller's source on 27 links, and a cross-entropy search chose most constants. The simulator's
seeds 2, 5, 8, 11 and 14 chose the rest, so they are no independent evidence. These are single runs.

| Design | Result |
|---|---|
| Probe whenever the throughput has fallen short of the estimate | Shares of 41 to 60%, but both directions dropped 7 to 9% in the simulator, and jitter gave 1.24 |
| Also update the gain four times a round (kept) | Those drops fell to 1 to 5% |
| Also double a probe after a success, and halve it otherwise | 23% beside CUBIC, and 1.34 under jitter |
| A drain, with a target that grows with the delay's variation | Shares of 45 to 47%. The node's own oscillation raised the target: 13% drops, and a residents' p99 of 61 ms. |
| A drain, and a fall only behind a standing queue (kept) | In the model, 1.09 to 1.21 under jitter, mostly from slow growth |
| Also add recent growth to the gain (kept) | In the model, 1.04 to 1.08 |
| A linear penalty for loss | 1.42 and 1.60 with a 1 ms queue: bursts cause loss at any rate, and the estimate integrated it |
| Loss also scales the foreign delay | In the model, 5% beside loss-based flows |
| A drain after 0.4 withheld rounds instead of 0.8 | Seed 2: 1.17 instead of 1.12, with a needless drain every 120 ms |
| A flow's limit grows with its bytes sent | The long transfer got 13%, but seed 2 took 1.14 instead of 1.11 |
| One grant for any short remainder | Seed 8: 1.18 to 1.31 and over 2% drops, probably because grants of 32 KiB move a long stream to TCP. Only a first grant is extended. |

## Gift timeouts on a saturated 20 Mbit/s link

The admitted rate stayed above the link's. Ten TCP connections then held 50 to 190 KB each, so the kernel shared the link, and the calls
before a gift got 50 to 75 KB/s. The first version of the drain made this worse: those buffers refill the queue, so it measured up to 31 ms
as foreign, and the rate reached three times the link's. A backlog behind a long queue now discards the measurement. On ten links each,
run side by side, the longest call before a gift went from a median of 8.8 s (2.6–22.2) to 4.7 s (3.6–8.2).

## The simulator's stampede test

Nothing was quadratic. An optimized profile is flat: audits have 18% and X25519 12%. The test ran its seeds one after another, unoptimized.
Twelve seeds on a thread each take 68 s, and 320 s of CPU time. With `opt-level = 1` for the library, Tokio, `bytes` and `aws-lc-rs`
they take 28 and 94 s, but a clean build needs 100 s more CPU time, so the profile is unchanged.

## Open

- **Large, varying delay still lowers the estimate.** On cores with a load average of 60, the delay varied between 25 and over 100 ms, and the
  estimate sank to its minimum. Drains ran 30 to 40% of the time, but the foreign delay stayed near zero, probably because one low sample
  caps it. The probing controller was as slow there. On such cores both time out gifts on most saturated 20 Mbit/s links.
- Heavy loss that other flows cause is not treated as foreign, so BBR behind a 5 ms queue takes the whole link. In single runs beside CUBIC,
  the share was 25% with a 100 ms queue, and 25 to 29% for transfers of 1 MB.
- The first result's p99 is worse with 5,000 downloads, as above. On 20 machines, residents' p99 during downloads rose from 18–23 ms to 30–291 ms
  with a0195a9. Acknowledgements after a stall may inflate the estimate; that was not traced, nor measured again after c84786e.
- Both directions behind a 5 ms queue have little margin in the simulator. Seed 14 drops 3.4% (3.6% with probes), over the bound of 2%.
- 100 Mbit/s with a 1 ms queue drops 4%. [release-0-2](../../measurements/release-0-2.md#a-full-link) has the other misses.
- At 10 Gbit/s the host's one core is the limit, and the rate is only partly used.
- The token bucket stays, because it chooses the path of unscheduled sessions. No test covers competition with real TCP flows.
