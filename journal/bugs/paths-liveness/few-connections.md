# A handoff timed out at a node without UDP that had fewer connections than sessions

**Found by** the protocol simulator.

**Symptom.** Seed 10061814 fails with `HandoffTimeout`, in a profile whose faults must all be masked.

**Cause.** Datagrams between two nodes are blocked for 14 s. One has `max_connections = 2`, and the other has eight
partitions. Their sessions keep closing each other's connections, so one call takes 11.7 s. A third node has received a
pipelined reference that depends on that call, and its handoff ends after 10 s. No call is lost or misreported.

**Fix.** None. The default limit is 16,384, and a change to the eviction of connections could no longer be tested on
real processes.

**Tests.** `mask_blocked_datagrams_at_a_node_with_fewer_connections_than_sessions` is expected to fail. It runs seed 11143961, since the reports of timings changed the packets of the first.

Seeds 11143961 and 11224203 fail with the same error, also with blocked datagrams and a node of one or two connections. They were not
traced further.

The test first pinned that seed, which any change to the simulator or to a packet's size moves. It now gives every node one connection, and stops at the first seed that fails.

**The failure became rarer.** With eight partitions, none of the 418 matching scenarios of seeds 0 to 9,999 fails any more, so the test ran
all of them, for over 7 minutes without optimization. No seed hangs: the slowest takes 0.8 s with optimization. The change that caused this was not identified.

| Partitions of the other nodes, with one connection each | Scenarios | `HandoffTimeout` | `HandshakeTimeout` |
|---|---|---|---|
| 8 | 418 | 0 | 0 |
| 24 | 166 | 0 | 0 |
| 32 | 266 | 5 | 15 |
| 64 | 18 | 1 | 10 |

The test now uses 32 partitions, and scans 110 seeds from 990, which fails. Seeds 136, 152 and 990 pass with `max_connections = 1024`, so the limit is the cause.
If a change moves the failure out of that range, a scan with `--profile simulation` finds the next seed in about a minute.
