# Teardown in bounded steps

**Conclusion.** Timers and releases run in steps of 64, and the driver reads its socket after each.

## Problem

A host that ended many sessions or references served nobody else meanwhile. The table has the longest unrelated call, in ms, on
a host with one core of a busy virtual machine. The aim is 10 ms.

| Change, cumulative | Mass release: 30 peers release 60,000 each | Mass kill: 60,000 peers are killed |
|---|---|---|
| Version 3 | 677 (432–1,418), three runs | Not measured here |
| Closed ports no longer end sessions | 696, one run | 4,550, one run |
| 256 timers a step, and the exports of an ended session in steps | 191 and 369 | 6,246, one run |
| `Release` frames beyond 256 a step are queued | 53 (45–74), three runs | 5,646, one run |
| Idle links ping slowly and rarely dial | | 5,395, one run |
| Timers slow down while links wait to send | | 4,295, one run |
| Socket errors are read in batches of 4,096 | | 39 (35–40), three runs |

## Wrong guesses

- The stall of the mass release seemed to be the end of a session. Most of it was `Release` frames ahead of the other peer's
  datagram in the socket. Queueing a release costs far less than performing it.
- The stall of the mass kill seemed to be timers, and then the queue of links. The unrelated peer had moved to TCP, which pointed at lost
  datagrams: ICMP errors share the receive buffer, and tokio's budget let their task read fewer than the driver caused. The last row was not
  measured without the one before it.

## Smaller steps

Timing each phase of the host's iterations showed what was left.

| Case | Cause | Change | Longest iteration or wait in the socket, ms, before; after |
|---|---|---|---|
| Mass kill | 256 pings took 10 ms to send. The step grew with that lateness, which made it later. | A fixed step of 64. A busy driver's [share of its thread](../handoffs/late-timeouts.md) keeps the timers from starving. | 19; under 10 |
| Mass release | One batch of datagrams had about 200,000 `Release` frames to decode | They are queued undecoded | 46; 19 and 22 |

These are single runs on a core of which compilers took up to half. The exports of an ended session are also listed only after its releases; that
was not timed alone.

At the caller, the longest unrelated call of the mass release now took 16 ms (13–16) in three runs, and 4 to 10 ms while the host was idle.
That of the mass kill took 21 ms (16–29), and 31 ms (23–34) in the 10 s before the peers were killed.

## A driver that did not read

A trace of the host's reads and CPU samples showed 736 periods of over 5 ms of work without an emptied socket during one mass kill. The steps were short, but the
driver read its socket only if tokio had reported it as readable, and tokio polls only when the driver yields. A busy driver keeps its thread for
three times as long as the task that reads ICMP errors. It now reads in every iteration, which left two such periods. In those two runs, on a busy machine, the longest
call fell from 22 to 13 ms.

| On an idle 32-core machine, afterwards | Longest unrelated call, ms | p99, ms |
|---|---|---|
| Mass release, three runs | 6.8 (5.6–7.3) | 0.5 |
| Mass kill, three runs at once on eight cores each | 9.7 (9.4–19.3) | 1.2 |
| A fourth run, which did not call `malloc_trim` | 7.7 | 1.1 |
| The 10 s before the kill, four runs | 20 (14–24) | 6.0 |

## Open

- `malloc_trim` holds the allocator's lock, and takes several milliseconds after 60,000 sessions.
- Before the kill, renewals arrive in bursts of about 1,300, which wait in the socket for 25 µs each. Growing a table of sessions took 45 ms once.
- A burst of redemptions is handled as it is read, for up to 25 ms on the idle machine and 100 ms on the busy one.
- A holder still breaks all its references to one failed host in one step. The timeouts of calls, handoffs and revocations are never postponed.
