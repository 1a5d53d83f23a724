# A message with hundreds of references

**Conclusion.** Offload threads never take the partition's lock, and a wide message leaves in one flight. The worker's
CPU is the rest.

## Problem

On an idle 32-core machine, `wide` had a job p99 of 56 ms. The target was 40% of that, without help from the application.

## Where the time went

Temporary trace points gave each stage of a job. These are medians of the 32 jobs with 350 to 500 references (403 references and
174 new sessions) in one 15 s run for each column, in ms.

| Stage | Before | Threads off the lock | And one flight |
|---|---|---|---|
| The scheduler's program | 2.6 | 2.5 | 2.5 |
| Its calls and certificates | 1.9 | 2.1 | 2.2 |
| The transfer of about 110 KB | 7.9 | 3.6 | 0.6 |
| The worker's references and sessions | 2.1 | 2.2 | 2.4 |
| Its program and calls | 2.7 | 2.4 | 2.4 |
| Handshakes, replies and results | 26.7 | 16.5 | 17.8 |
| The job | 45.7 | 30.2 | 28.6 |
| The p99 of all jobs | 54.3 | 40.4 | 34.3 |

**The lock.** In the last stage the worker's driver ran for less than half of the time. The offload threads built each session
under the partition's lock, in their own malloc arenas. They now only compute and send, and the driver finishes their outputs.

**The transfer.** Each round trip of slow start, and each 64 KB of one window, waited behind a round of the giver's calls to 174
shards. A link now sends its whole window before the next link, and a message with more than 32 references opens the window to
160 KiB unless the path has lost a datagram. The middle column had a window of 96 KiB, which still needed an acknowledgement.

## Result

| Job p99, ms | aea54ba | 709b012 |
|---|---|---|
| `wide`, three runs | 56.3 (53.8–57.3) | 33.3 (31.7–35.8) |
| `peak`, two and three runs | 9.6, 10.4 | 6.8 (6.4–8.2) |

Each run of aea54ba was on another machine of the same kind. The right column includes unrelated changes, among them the
introduced handshake. `wide` is at 59%, so the target is missed.

## Tried

| Variant | `wide` p99, ms | Kept |
|---|---|---|
| Threads send bursts too; without that (two runs each) | 29.2, 32.3; 35.8, 36.4 | Yes |
| A larger window alone | 45.1 against 54.3 | With the order of links |
| Sends on threads that still take the lock | 47.6 against 45.1, while profiling | No |
| The driver leaves all shared work to the threads while it has its own | 29.2, 32.3 against 32.0 | No |
| A thread for every four waiting items, not eight | 39.4 against 40.4, while profiling | No |

## What remains

The worker's driver now runs without a pause for about 20 ms, and its profile is flat: a sixth is page faults and a fifth the
allocator, which overlap, and an eighth is the grid's own program. So the stages that still run in series matter little. Sending
certificates in parts, as placeholders that are resolved later, could hide at most the giver's 2.2 ms, and would make more
handoffs depend on the giver after its message has arrived. It was not built. The target needs cheaper sessions, or a worker with
several partitions.

## The slowest jobs at peak

Means of the 72 jobs between the 98th and the 99.8th percentile of one traced run, which had 21 references and 18 handshakes:

| Stage | ms |
|---|---|
| The scheduler's lateness, program and certificates | 1.0 |
| The assignment, and the worker's wake-up | 0.6 |
| The worker's references, program and calls | 1.3 |
| Sends; handshake jobs on the driver | 1.2; 1.0 |
| Receiving, dispatching and sealing | 1.4 |
| Other time on the worker's thread, with thread starts and other tasks | 1.8 |
| The worker sleeps | 0.8 |
| The job | 9.1 |

These are wall times, so they include preemption. A job of one reference takes 1.6 ms, and the tail is simply the widest jobs:
no stage has a quarter of it, and the worker waits for shards for a tenth.
