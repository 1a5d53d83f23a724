# What the fleet and a million seeds showed about protocol version 4

**Conclusion.** A fleet shows extra round trips and full links, which loopback hides.

[release-0-2](release-0-2.md#the-main-job) has the method, and the figures of [the third fleet](#the-third-fleet). Fleets A and B ran ee85962 with the changes of
5be69fa and 1e0e8eb, with 60 s of peak and separate stampedes. Their faults and overload ran 768fb6e.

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
6.4 s and 1,927 for aea54ba, and 324 ms without downloads. All are single runs. [transfer-scheduler](../decisions/streams/transfer-scheduler.md) has the next failure, at ordinary peak.

## Not explained at the time

[transfer-scheduler](../decisions/streams/transfer-scheduler.md) and [partition-recovery](../decisions/transport/partition-recovery.md) have the causes of the first two.

- The artifacts' tail at peak is still far worse than without the scheduler in two of three runs. We suspect the same foreign delay.
- After an 11 s partition, aea54ba recovered in 14 s with 67 failed unaffected jobs, and version 4 not within 33 s, with 195. Each is one
  run. [partition-recovery](../decisions/transport/partition-recovery.md) has since found the cause.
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

## The third fleet

It ran a5661ef, which lacks the run queue's fix for throttled callers (e82945d) and the rule on [spare keys](cost-of-version-4.md#spare-keys). Its tunnels were noisier, with a round trip of 13 ms at p99.

| Three alternating runs | aea54ba | a5661ef | Plain sockets |
|---|---|---|---|
| Peak job p50, ms | 7.8 (7.8–10.0) | 7.9 (7.9–8.8) | 7.2 (7.0–7.7) |
| Peak job p99, ms | 47 (31–53) | 40 (38–58) | 44 (40–71) |
| Cores | 21.8 (21.7–22.8) | 21.6 (21.6–22.3) | 16.1 (16.0–16.2) |
| Artifact p99.9, s | 0.98 (0.87–1.03) | 0.93 (0.84–1.08) | 0.97 (0.88–0.97) |
| Cold stampede p99, ms | 45 (27–131) | **120 (80–145)** | 31 (24–43) |
| With downloads: first result p99, ms | 1,870 (1,200–2,420) | 158 (116–377) | 63 (55–75) |
| Residents' p99, ms; shard's MiB; connections | 62; 509; 4,625 | 14; 52; 51 | 42; 75; 5,057 |

At peak, the two versions and plain sockets cannot be told apart at p99, because the tunnels set it. The artifacts' tail is gone.
Recovery from a partition took 1.8 s instead of 19 s and more. In the 20 s after an overload, 0.4% of calls failed instead of 9%; part of
that is the grid, which no longer offers an overload's load after its end.

Open:

- **The cold stampede may have regressed.** The ranges overlap, but aea54ba was faster in two of three pairs. The core is near its limit
  there, so a few µs a peer decide the queue.
- Plain sockets move 500 MB in about the stampede's second, so the network is not the limit of the transfers. Tercet's median transfer ends
  after 1.7 s, later than gRPC's, and one run of three in each direction took two to three times as long. We did not profile those.
- Recovery after the killed shard was 6.8 s, against 0.1 s on an earlier fleet. Unaffected jobs missed the same latency limit in that
  period, so it may be noise.

The first fault run was lost: its start time had passed when the command reached the machines. The budget did not allow 1,000 machines,
twice the cores for a million calls a second, 38cb950, or this fleet at an MTU of 1,500.

## A million seeds again

At a5661ef, 2 of seeds 0 to 999,999 fail, instead of 41. In both, a call ends late: 767272 after 47.8 s without progress against a bound of
45 s, and 815486 after 56.0 s against 47.4 s. [simulation](../decisions/testing/simulation.md) has their causes. Some of the earlier failures were errors of the checks, and two checks
now excuse blocked UDP to a node that cannot be dialled; [independent-check](../decisions/testing/independent-check.md) reviews those changes.

## Soak and fuzzing again

Both used a5661ef. `leak.toml` ran for an hour on eight cores, with 334 processes, 5,000 calls/s and 20,000 handoffs a minute. Its 29 million
calls and 12 million gifts had no violation, and no operation of a healthy worker failed. Memory grew 1.07x, and was reclaimed in 71 s.
The verdict is still `fail`: the job p99 was 32 ms against a limit of 10.5, on a machine whose other cores were saturated.

Five fuzz targets found nothing in an hour. After 38 minutes, `payload` timed out on 458 KB of nested options, in which three bytes
cost 245 visitor calls. 0da7242 limits their total. That input now takes 1.4 s under the sanitizer instead of over 30; the target has run
for only 45 s since.

## The fourth fleet

It ran 60ec0b5, with [handshakes in batches](../decisions/transport/handshake-batches.md) and the new rate control. Its fault run used a0195a9, because the build was late.
The overload, twice the cores and 499 machines used 20d232d, and the later fleets also had 25f5785.

| Three alternating runs | aea54ba | 60ec0b5 | Plain sockets |
|---|---|---|---|
| Peak job p50, ms | 8.5 (8.1–8.6) | 9.6 (7.9–10.4) | 8.1 (7.2–8.1) |
| Peak job p99, ms | 63 (49–248) | 58 (37–135) | 50 (40–60) |
| Cores | 22.1 (21.8–22.2) | 21.7 (21.4–23.0) | 16.1 (15.5–16.3) |
| Cold stampede p99, ms | 47 (35–47) | 49 (30–130) | 30 (22–36) |
| With downloads: first result p99, ms | 3,830 (3,050–4,130) | 352 (225–418) | 147 (68–360) |
| Residents' p99, ms; shard's MiB; connections | 125; 351; 2,766 | 160; 108; 51 | 147; 85; 5,058 |

The cold stampede's regression is gone, but neither it nor the peak is better than aea54ba's. Downloads now end before gRPC's, and recovery from
an overload takes 2.0 s instead of 8.9.

The faster downloads have a price. Against the third fleet, their first result's p99 rose from 158 to 352 ms, the residents' from 14 to 160 ms,
and the shard's memory from 52 to 108 MiB. Plain sockets' two latencies rose too, by 2.3 and 3.5 times, so the machines explain a part. Two fleets of 20 machines also had
residents' p99s of 18 to 23 ms before the new rate control, and 30 to 291 after it. We suspect that the sender fills the tunnel's deep queue, and have not traced it.

Twice the cores did not help at a million calls a second. We doubled each machine's cores, and every system failed jobs there, plain sockets most.
Those machines had an unloaded round trip of 14 to 41 ms at p99; we did not find their bottleneck. More than 500 machines were refused.
The run on 499 has the verdict `fail` only because its shortened fault list lacks the loss of all schedulers, which two limits measure.

At an MTU of 1,500, aea54ba had a peak p99 of 31 ms, cold p99s of 103 and 307 ms, and 3,570 ms with downloads, for which it took 632 MiB
and 3,564 connections instead of 90 and 51.

### A handshake that never left

After the independent check had passed, one run of the test suite timed out in a drain. Twenty copies of that test reproduced it once in about three minutes:
a recipient had a pending session, and the host had received nothing from it. The driver had come to remember by itself whether the shared
queue has handshake jobs, to save a lock. A driver that the watchdog had replaced could queue a job as its last act, and its successor never looked.
Since 6b718d4 a driver finishes that queue when it ends. The simulator has no driver, and the watchdog acts only on a stalled
thread, so neither the seeds nor a quiet machine could show this.
The independent check passes again at that commit: 730,154 calls, 101,528 gifts, 18,268 order races and 20,874 unknown outcomes.

### The third soak

It used 60ec0b5, on six cores, which compilers shared for a third of the hour. Its 29 million calls and 12 million gifts had no violation, but it
missed three limits. Healthy workers lost 20 of 13 million calls and 2 jobs, memory grew 1.14x against a limit of 1.1, and the job p99 was 67 ms.
The previous soak missed only the last. We have not diagnosed the other two; that commit still had the growing time slices that 20d232d removed.

Each of the six fuzz targets ran for an hour on the same commit, and found nothing. They shared their cores, so `payload` tried only 55,000 inputs.
