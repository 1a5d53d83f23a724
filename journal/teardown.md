# Teardown in bounded steps

## Problem

A host that ended many sessions or references served nobody else meanwhile. The table has the longest unrelated call, in ms, on
a host with one core of a busy virtual machine. The aim was 10 ms, which neither case reaches.

| Change, cumulative | `scale-references`: 30 peers release 60,000 each | `scale-sessions`: 60,000 peers are killed |
|---|---|---|
| Version 3 | 677 (432–1,418), three runs | Not measured here |
| Closed ports no longer end sessions | 696, one run | 4,550, one run |
| 256 timers a step, and the exports of an ended session in steps | 191 and 369 | 6,246, one run |
| `Release` frames beyond 256 a step are queued | 53 (45–74), three runs | 5,646, one run |
| Idle links ping slowly and rarely dial | | 5,395, one run |
| Timers slow down while links wait to send | | 4,295, one run |
| Socket errors are read in batches of 4,096 | | 39 (35–40), three runs |

## Wrong guesses

- The stall of `scale-references` seemed to be the end of a session. Most of it was `Release` frames ahead of the other peer's
  datagram in the socket. Queueing a release costs far less than performing it.
- The stall of `scale-sessions` seemed to be timers, and then the queue of links. The unrelated peer had moved to TCP, which pointed at lost
  datagrams: ICMP errors share the receive buffer, and tokio's budget let their task read fewer than the driver caused. The last row was not
  measured without the one before it.

A fixed step would starve the timers of a driver that gets few turns, so a late step is larger. The timeouts of calls, handoffs and
revocations are never postponed. A holder still breaks all its references to one failed host in one step.
