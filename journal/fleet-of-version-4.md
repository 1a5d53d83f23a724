# What the fleet and a million seeds showed about protocol version 4

docs/performance.md has the method. Its tables used ee85962 with the changes of 5be69fa and 1e0e8eb, before the last five fixes. Its rows on
the killed shard, power loss and overload, and the 19 s recovery, used 768fb6e, before the fix of the transfer rate.

| Three runs each | aea54ba | Version 4 |
|---|---|---|
| Peak job p50, ms | 8.2 (7.6–8.6) | 8.6 (8.1–12.3) |
| Peak job p99, ms | 36 (23–38) | 39 (29–48) |
| Cores | 26.6 (25.7–26.9) | 28.4 (27.0–32.7) |
| Artifact p99.9 at peak, s | 1.4 (1.1–1.5) | 11 (1.4–16) |
| Cold stampede p99, fleet A, ms | 451 (130–455) | 406 (295–688) |
| With downloads, fleet B: first result p99, ms | 170 (143–1,065) | 79 (59–238) |
| Residents' p99, ms; shard's MiB; connections | 79; 540; 4,999 | 10; 44; 38 |
| One machine: `wide-short` p99, ms | 48 (44–49) | 32 (31–36) |
| One machine: `peak-short` p99, ms; cores | 5.9; 15.2 | 6.2; 18.3 |
| Goodput of an overloaded host with 20 µs calls, thousands/s | 34.1 (31.8–35.4) | 31.5 (29.3–33.0) |

The main number did not improve. Only the older grid turns address randomization off on one machine, which may explain its cores there.
One `peak-short` run of each had a p99 over 1 s while its virtual machine waited for CPU.

**The scheduler passed on an emulated link and failed on machines.** With downloads on 17 machines, the first paced version had a
first-result p99 of 3.7 s and 518 MiB, because the shard's core was the limit and the link showed no queue. Deferring calls with large
results, and yielding to handshakes, gave 166 ms and 53 MiB. At an MTU of 1,500, that version had 664 ms and 3 connections, against
6.4 s and 1,927 for aea54ba, and 324 ms without downloads. All are single runs. [transfer-scheduler](transfer-scheduler.md) has the next failure, at ordinary peak.

## Not explained

- The artifacts' tail at peak is still far worse than without the scheduler in two of three runs. We suspect the same foreign delay.
- After an 11 s partition, aea54ba recovered in 14 s with 67 failed unaffected jobs, and version 4 not within 33 s, with 195. Each is one
  run. [partition-recovery](partition-recovery.md) has since found the cause.
- A run at 1,000,000 calls/s on 224 machines is void: files were copied to them during it, and some tunnels stopped answering.

## A million seeds

41 seeds failed with the code of the tables. The test suite's 6,400 had shown none of them.

| Failure | Seeds | State |
|---|---|---|
| A call skipped without a refusal | 3 | Two causes are fixed in 2de9c39. One was a real silent skip, after a closed port had aborted a large payload. |
| A handoff reset without faults | 5 | Fixed in 2de9c39 |
| A gift failed for a call that was cancelled before it | 6 | Fixed in 5a335d9, for up to 64 calls |
| No call through a gift started in 15 s | 6 | One is fixed in d9157c2. 117668 may be a corrupt TCP length that looks like a slow connection. |
| A call without progress beyond its bound | 9 | Open. 122780 may be progress that the assertion cannot see. |
| A timeout without faults (524548, 532917, 728272), or with faults that should be masked | 12 | Open |

## Soak and fuzzing

Both used the code from before the fixes of the transfer rate and of `call_timeout`. `leak.toml` ran for an hour on eight cores, which were
overloaded, with 5,000 calls/s: 44 million calls and 31 million gifts, most of them from bad recipients. Memory grew 1.06x, and was reclaimed
in 71 s. It failed: three calls were pending for 19 to 23 s against a bound of 15, and 3 calls and 50 handoffs of healthy workers failed.

Each of the six fuzz targets ran for an hour without a sanitizer, and found nothing.
