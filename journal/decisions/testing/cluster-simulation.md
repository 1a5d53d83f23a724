# Simulating whole nodes

**Conclusion.** Whole nodes run on one runtime with paused time.

## Problem

The simulator ran two to five state machines with random settings and no driver. It passed a million seeds while one dead
client could pin a gigabyte, a hung recipient leaked objects, and overload took goodput to zero. The socket tests of the pool
passed with eviction disabled. The outside checks used short timeouts, and their program was not kept.

## Options

| Option | Judgement |
|---|---|
| Give the existing simulator hundreds of nodes | It would still have a driver of its own, and overload control is in the real one. |
| A runtime for each node, stepped in ticks | Not built. 200 nodes for 130 s at 1 ms are 26 million steps, almost all idle. |
| All nodes on one runtime with paused time | Chosen. Idle time is free. A wrapper around each task pauses or kills a node. |

A run of 200 workers and 20 s takes 4 to 35 s of CPU, mostly for streams. Two runs of a seed give identical records. The
protocol simulator stays, because it runs a thousand times as many schedules and has clock skew, replay and tiny limits.

A handler's CPU time advances the shared clock, so it also stalls the other nodes. That suffices for one overloaded host, and
is why overload is a scenario of its own.

The workload reaches its surroundings through five methods, so the same code and checks run on real processes. Each operation
records the nodes that it depends on, and a giver leaves that list at the confirmation. One rule, "an operation among healthy
nodes succeeds soon", then covers both isolation and the independence of confirmed gifts.

## That the checks can fail

| Check | Protocol code of 38cb950 | Rule removed from the new code |
|---|---|---|
| No call starts after a failed handoff | 119 of 20,000 seeds fail | 8 of 3,000 |
| A confirmed gift does not wait for its giver | 15 of 20,000 | 1 of 3,000 |
| Isolation and bounded state | 10 of 10 clusters | Eviction: 5 of 6. Expiry: 2 of 2. |
| Overload | 10 of 10; in 8 the report shows a goodput of 0.00 | Not tried |

The stalled gift needed a profile of its own, with large replies and a limit of 128 KiB. The clusters of the middle column ran
the old state machines under the new driver.

## Dropped calls

A call that never ran used to forbid every later one. Exempting all calls with an unknown outcome would have removed the gap
rule. The checker now compares the later start with the missing call's deadline, and still forbids any gift that was made
while the call was pending. That comparison found calls that were dropped 160 ms early.

## Wrong alarms

| Report | Cause |
|---|---|
| Gift order after a pause | The node made a gift before it recorded a timeout that had already fired. A call now counts as pending only until its deadline. |
| A promise or certificate "worked" | `Broken` was recorded as confirmed, but a promise with an unknown call and a handoff cut off by a shutdown are `Broken` without a confirmation. |
| An object dropped while held | A `revoke()` timed out, and took effect later. |
| Paused processes died | The run was in the background of a shell that had exited. It passed in the foreground; the supervisor now reports an early exit. |

Rebuilding once for each mutation would have taken minutes each. All mutations are now in one build, behind an environment variable.
