# The wormhole, or waiting for the fence

**Conclusion.** A certificate carries up to 1,024 bytes of the giver's earlier calls.

**Problem.** A handoff is confirmed once the giver's earlier calls have reached the host. A certificate can carry those
bytes, which frees the handoff from the giver's link but makes the certificate larger. `max_wormhole_bytes` sets the limit.

**Method.** `scripts/run-experiment.sh NAME --set node.max_wormhole_bytes=N`, one run each. Half of the gifts follow one to
four calls; 90% of the calls have under 512 bytes, and the rest up to 8 KiB. The three faults use long-lived objects only,
since no wormhole helps the gift of an object that the host has yet to return.

| Experiment | Figure | Off | 1,024 | 4,096 |
|---|---|---|---|---|
| `giver-delay`: 200 ms between givers and hosts | Job p50, ms | 203 | 1.8 | 1.6 |
| | Handoff p90, p99, ms | 201, 606 | 201, 606 | 3.8, 606 |
| `giver-cut`: that link cut for 15 s | Failed handoffs of 1,468 | 359 | 226 | 103 |
| | Handoff p50, ms | 1,425 | 2.2 | 1.5 |
| `giver-kill`: cut, and each giver killed after sending | Failed handoffs of 863 | 341 | 95 | 18, and 81 with no outcome |
| `peak-short` | Scheduler bytes a handoff | 651 | 779 | 932 |
| | Scheduler CPU a handoff, us | 334 | 305 | 370 |
| `stampede` | Scheduler bytes a handoff | 918 | 1,180 | 1,364 |
| | Scheduler CPU a handoff, us | 643 | 516 to 618 | 575 |

No run had a violation. The CPU figures include lease renewals and the load driver, and differ by less than the noise. The
gifts with no outcome were probably in assignments that their killed giver had not finished sending. The latencies of the
`peak-short` runs (job p99 46, 7.1 and 3,473 ms) cannot be compared, because other programs used 72%, 13% and 45% of the machine.

**Decision.** On, with 1,024 bytes. For 128 bytes a handoff at peak, a slow link no longer delays the median job, and a dead
giver fails 72% fewer handoffs. A limit of 4,096 rescues more, but such a certificate does not fit the handshake's first
datagram, so it should add a round trip when nothing is wrong (not measured). Raise the limit where givers' links are unreliable. It does not
bridge a long cut: unacknowledged bytes accumulate until they exceed any limit.

**A bug that this showed.** Normally the direct copy arrives first. The host took the wormhole's copy for a retransmission
and acknowledged it at once: one useless packet, about 17 us, for each recipient of a stampede. It now ignores bytes that it
already has.
