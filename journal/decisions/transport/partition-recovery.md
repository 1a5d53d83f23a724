# Recovery from a partition

**Conclusion.** Slow recovery came from `Reconnecting`, which now starts no handshake beside one that is unanswered.

After six machines of the fleet were cut off for 11 s, recovery took 19 s or more, unaffected jobs failed, and schedulers had up to 790 connections.

**The wrong guess** was a burst of retransmissions after the partition. The load came during it. We joined 18 network namespaces by a user-space
switch that limits each to 17,000 or 30,000 packets a second, and counted packets by kind. A machine with eight schedulers sent, in one second of one run each:

| | First messages | SYNs | Other datagrams |
|---|---|---|---|
| Before the partition | 0 | 0 | 830 |
| In its last second, 379c3b9 | 16,250 | 5,070 | 1,980 |
| In its last second, ebde97d | 0 | 160 | 2,000 |

**The cause was `Reconnecting`.** While a reference was suspect, its handle started a handshake every 450 ms, each with its own retransmissions and dial.
The probe budget of links covered none of that. The rate grew for the whole 11 s, so a replaced attempt's handshake apparently runs until its timeout.

| Option | Decision |
|---|---|
| A budget of attempts for each node | Not built: 6,000 workers with one handle each would still flood one shard |
| No attempt while a session or a handshake already tries the same addresses | Chosen. The handle repeats only the lookup. A restarted host answers a ping with a reset. |
| Pings to a closed port every 0.5 s instead of 1 s | Chosen, so that a restart is found as soon as before. After a power loss, a ping can take 2.3 s. |
| A handshake's dial takes a token of the probe budget | Not built: dead hosts would starve a host that needs TCP |
| A dial waits 6.4 ms for each handshake that the node has pending | Chosen, for a scheduler's start. It has a test, and no measurement of its own. |

## On 20 virtual machines

Each has two cores. Two run 16 schedulers, eight run 400 shards, and ten run 800 workers, with 30,000 calls a second of `machine-failures.toml`.
One machine of each role is cut off for 11 of 42 scored seconds. Runs alternate.

| | 379c3b9 | 4b4bc7e |
|---|---|---|
| **450 peers a scheduler, 10,000 handoffs a minute, three runs** | | |
| Most datagrams and dials of the scheduler machine in a second | 28,800 (28,500–29,500) | 2,710 (2,680–2,790) |
| Recovery, s; add up to 0.9, since the partition ended early | 0.07 (0–0.14) | 0.14 (0.07–0.43) |
| A scheduler's connections | 425 (402–436) | 15 (15–16) |
| Scheduler bytes a handoff | 6,730 (6,550–6,790) | 1,600 (1,600–1,610) |
| **800 peers a scheduler, 21,000 handoffs a minute, two runs** | | |
| Most datagrams and dials in a second | 57,500; 59,700 | 7,640; 7,390 |
| Recovery, s | 10.8; over 16 | 1.13; 1.13 |
| Failed unaffected jobs | 54; 132 | 0; 0 |
| A scheduler's connections | 879; 868 | 16; 17 |
| Scheduler bytes a handoff | 9,280; 9,730 | 1,710; 1,700 |

The collapse has a threshold. With 800 peers, the old handles filled both cores, and the overload outlasted the partition.

## Pings

Pings were then most of the traffic, and twice the machine's usual packets. Since 6d83e84, a node with over 128 sessions spaces them further, up to
2.3 s. In the namespaces that gave 1,510 (1,420–1,680) bytes a handoff against 1,710 (1,430–1,830), in three noisy runs each. The last job that failed was
scheduled within 2 s of the partition's end in all six.

## Open

- The slower pings have not run on virtual machines, and nothing here has run on the whole fleet. The target of 1,500 bytes is not shown.
- The grid's `recovery_s` needs ten seconds within the workload's latency limit. It was infinite in most local runs, whose unaffected jobs missed that limit too.
- After a partition, schedulers release the jobs that they held back all at once. That queued the hottest shard's machine for up to 4 s in the namespaces, which were short of CPU.
