# When a group's link is the limit

**Conclusion.** Transfers between groups have their own windows, four gateways announce their imports to one another, and other members leave the host
alone. A machine's link then carries 1.08 copies instead of 1.79, and the median falls from 2.05 to 1.17 times one copy's time.

The mesh had been tuned for racks whose uplink is faster than a member's link. With dozens of workers on one machine it is the reverse.

| Cause | Change |
|---|---|
| Eight gateways each had a window of at least eight imports, which the fast local transfers enlarged. That is 6.7 s of a link of 10 Mbit/s, so every import was overdue and repeated. | One window for each distance, at both ends. The far one has at least one piece, and there are four gateways. |
| A member whose own link was idle took old pieces from any source. Behind a full uplink that is always so. | It takes only those that a nearer peer has failed to deliver. Gateways take over each other's old pieces unless they are announced. |
| Every member waited for one of the host's 24 admissions, and imported from it. | Only gateways do, and members without three punctual peers or without progress for 8 s. |
| Each member that stalled for 3 s got links out of its group. On a slow link all do so at the start. | One member of a group becomes a gateway every 2 s. |
| Each of twelve peers offered every piece that entered the group: eight calls for a piece. | A member suspends a source whose offer was in vain, for the time of 16 pieces and at most 1 s. |
| A member's rack and zone had their gateways on one machine. | At most two gateways come from one subgroup. Only the tracker's test has three levels. |

The changes were made together, and only the numbers of gateways and of pieces were varied alone. The machine was shared, and each row is one run.

| Real processes: 40 recipients in 9 groups behind 50 Mbit/s each, 25 MB | p50 | Last | Copies into a group | CPU s |
|---|---|---|---|---|
| Before | 2.05 | 2.26 | 1.79 | 24 |
| **After** | 1.17 | 1.31 | 1.08 | 15 |
| After, with an MTU of 60,000 and queues of 50 ms | 1.07 | 1.20 | 1.04 | 15 |
| After, without the library's scheduler | 1.10 | 1.28 | 1.08 | 16 |
| The same with a far window of at least two pieces | 1.13 | 1.28 | 1.05 | 16 |

| Simulated, without the scheduler: 240 recipients on 40 machines of 10 Mbit/s, 10 MB | p50 | Last | Most copies in, with headers | Host's copies |
|---|---|---|---|---|
| One gateway | 1.80 | 2.20 | 1.10 | 5.4 |
| Two | 1.58 | 1.87 | 1.15 | 2.9 |
| Three | 1.52 | 1.70 | 1.17 | 2.3 |
| **Four** | 1.46 | 1.60 | 1.23 | 2.1 |
| Four, with five links out of the group instead of three | 1.47 | 1.68 | 1.19 | 2.1 |
| Four, with a far window of at least two pieces | 1.55 | 1.64 | 1.32 | 1.6 |

The guess that fewer gateways would be faster, because each piece would cross a link sooner, was wrong. On oversubscribed racks, four and eight gateways both gave 1.42 in
the simulator. With three machines of 16 and 100 Mbit/s, a recipient's calls for 229 pieces fell from 1,847 (with the scheduler) to 813 (without).

Nothing else became slower. These are alternating runs of 40 recipients with 50 MB and links of 50 Mbit/s, as median and last.

| Case | Before | After |
|---|---|---|
| Healthy | 1.21, 1.41 and 1.23, 1.43 | 1.23, 1.34 and 1.21, 1.34 |
| Racks oversubscribed 4 to 1 | 1.23, 1.36 and 1.23, 1.43; 1.15 to 1.23 copies | 1.23, 1.31 and 1.23, 1.38; 1.10 copies |
| Killed, paused, corrupt and selfish members | 1.31, 1.62 and 1.38, 1.47 | 1.31, 1.57 |

## Peers that only claim pieces

Six peers that send 1 KB/s, and 16 MiB, which takes 0.08 s without them. Three runs each.

| Version | Seconds |
|---|---|
| Before: the host is asked only while the link is idle, which its own deliveries end | 3.9 to 4.4 |
| A peer with an overdue read no longer spares the host | 1.14 to 1.18 |
| **The host also repeats a read that is overdue by its own latency** | 0.63 to 0.66 |

The rest is two periods of 300 ms, in which a new recipient finds its first reads overdue.

## 5,000 recipients

Simulated with 66 on each machine of 10 Mbit/s, a host with 100 Mbit/s, and 3 MB, of which one copy takes 2.4 s. It needed 225 s and 4.3 GB.

| Half | 90% | Last | Host's copies | Calls to the host for each recipient | Busiest link, in and out |
|---|---|---|---|---|---|
| 5.2 s | 5.7 s | 6.4 s | 3.5 | Under 3 | 4.9 and 6.9 MB |

So the joins and the depth of the mesh add about 2.6 s at that rate, in which a link carries 25 pieces. A longer blob should add the same. The simulator
does not count the host's CPU time.

## A rehearsal of the fleet

`scripts/rehearse-fleet.sh` with `toolchain.toml`, 20 MB, workers' machines of 10 Mbit/s and an MTU of 60,000, on a shared machine. One run each.

| Recipients and machines | Host's link | p50 | p99 | Copies into a machine | Host's copies | Cores for each machine |
|---|---|---|---|---|---|---|
| 216 on 4 | 100 Mbit/s | 1.36 | 1.41 | 1.09 | 1.35 | 1.05 |
| 396 on 6 | 10 Mbit/s | 2.72 | 2.79 | 1.15 | 1.15 | 1.35 |

In the first, the machines' links were 96% busy, and also carried the replies to all 50 residents. In the second the host's link was full, and less than half of it was the blob: the rest was
the residents' 1,000 calls a second and the introductions. A recipient costs about 20 ns a byte at this rate. The profile is flat; hashing, ciphers and copies are a tenth of it, and the rest is
paid for each wake-up of one of 54 processes.
