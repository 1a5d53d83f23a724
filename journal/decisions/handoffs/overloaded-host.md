# A host that has more new peers than CPU time

**Conclusion.** A busy host lists the peers that its queue has no room for, and invites the next one whenever a handshake starts. Reserved times were
tried first, and failed whenever the host was slower during the stampede than afterwards.

## Problem

50,000 unknown workers reach a one-core shard within a second. X25519 alone takes 5.1 s, and `handoff_timeout` is 10 s. The queue holds 8,192. At
746687a every other worker got the same delay, of at most 2.5 s, so most returned to a full queue, and 11,000 failed. Resumptions were handled as
they were read, so the socket dropped those that the host could not keep up with.

## Options

| Option | State for each peer | Result |
|---|---|---|
| Queue every first message | 0.7 to 9 KB | Not built. The host would compute handshakes for peers that gave up seconds ago, and under sustained overload for no others. |
| A reserved time without state | None | Not built. A host cannot tell a copy from a new peer, so each copy takes another time. Release 0.3.0 returns after 2.5 s whatever it is told, and would take three. |
| A reserved time, recorded | 25 bytes | Built, in the commit "Reserve a time for each initiator that a busy host defers" |
| **A list, and invitations** | 170 bytes | Replaced it, in "Invite deferred initiators when a busy host has room" |

Single runs on a shared machine, whose speed varied by 20%:

| 50,000 peers, one core | Failed | p99, s | Shard µs a peer | Shard busy |
|---|---|---|---|---|
| Reserved times, first run | 0 | 6.7 | 155 | 100% |
| Reserved times, another run | 14,621 | 10.3 | 159 | 71% |
| Reserved times, workers of 746687a | 10,530 | 9.8 | 183 | 83% |
| Reserved times, 70% returning peers | 0 | 9.0 | 137 | 68% |
| Invitations, two runs | 0 | 7.4, 8.4 | 167, 185 | 99% |
| Invitations, workers of 746687a | 0 | 9.0 | 198 | 98% |
| Invitations, a socket buffer of 208 KiB | 0 | 8.8 | 192 | 99% |
| Invitations, returning peers | 0 | 4.3 | 107 | 100% |

The final code, alternating with 746687a, while X25519 took 95 µs for a handshake:

| 50,000 peers, one core | Failed | p99, s | Shard µs a peer | Deferrals | Dials |
|---|---|---|---|---|---|
| 746687a | 0, 0, 8,123 | 9.1, 8.3, 15.1 | 198, 180, 268 | 121,000 to 160,000 | 3,001, 259, 17,419 |
| Invitations | 0, 0, 0 | 7.7, 7.3, 8.2 | 175, 167, 184 | 50,000 to 55,000 | 0 |

**The wrong guess** was that a host can measure its speed. It hands out all times in the first second, while deferrals take half of its core and other
processes are busiest. The estimate discounted the deferrals and erred low by design. Even so, it was too high in three of five runs, and an initiator that sleeps
cannot be told so. An invitation needs no estimate.

## Design

- An invitation is a `Retry` with a delay of zero, so the wire has not changed, and release 0.3.0 follows it.
- Each start of a handshake invites one peer of its class while fewer than 256 are queued. That covers a round trip, and is served before anyone retransmits.
- A timer replaces the invitations that were ignored. A peer that has given up costs one datagram.
- Once the first listed peer has waited an eighth of the timeout, new peers pass the list only while the queue is under half of that length. So if the listed ones have all given up, fresh ones get the core.
- The first `Retry` still has a delay, in case the invitation is lost or the peer has no datagrams. It may now err high.
- 32 resumptions in an iteration are answered at once, and the others use the same queue. A deferral does not consume the ticket.

The simulator found three faults in the first version. An invitation with the clock reading of the previous `Retry` was taken for a replay, so 2% of the peers slept until
their timeout had nearly passed. A peer whose dial overtook its datagram got no invitation. And queued peers of a slow host dialled it, because the estimate of the
queue's delay assumed 200 µs for a handshake; it now uses the age of the first entry too. On real processes, an invited resumption that was answered at once
invited no successor, and the host was idle for a quarter of the time.

An independent test found a fourth. The delay of the first `Retry` followed the host's timeout, and the initiator obeyed it. One that used TCP or lost its invitation
slept past its own deadline, if that was shorter or the host had accepted its connection late. It now returns after at most 3/4 of its remaining time, or 1/4 on a connection.

## A host with a quarter of the CPU time that it needs

On a [fleet](../../measurements/tenfold.md), a shard with 1.15 cores served 12,913 of 50,000 workers, and dropped 49,762 connections. The same appears on one machine if
busy loops leave two shard threads a quarter of a core: X25519 then had 22% of the shard's time instead of 54%. Every earlier run had a host that could serve nearly all peers in time.

The host's delays assumed 200 µs a handshake, so each peer returned three or four times. Those copies made the socket lag, the driver discarded first messages older than
400 ms, and that silence caused a copy each second and a dial. Single runs of one build with switches, with 30,000 workers and 30 givers:

| Changes, each with the earlier ones | Served | Deferrals | Dropped datagrams | Dials |
|---|---|---|---|---|
| None; a second run, of the previous build | 6,261; 5,017 | 104,884; 72,678 | 50,326; 87,180 | 7,309; 29,091 |
| A backoff up to the certificate's expected delay; after a `Retry`, a timeout of half its delay, and a dial only after 3.3 s | 6,672 | 86,944 | 29,661 | 4,464 |
| Delays from the measured time for a handshake, without the limit of 2.5 s for queued peers | 8,625 | 69,884 | 16,840 | 570 |
| One return near the deadline instead of two, and a first retransmission after 600 ms instead of 225; two runs | 9,650; 6,132 | 49,826; 45,944 | 4,310; 11,534 | 2; 10,498 |

The last run, with a profiler attached, shows that peers without any answer still dialled. A node whose datagrams work now dials a busy host after 6 to 7.5 s instead of 3.6 to 4.4.
That cut 2,619 dials to 107 among 40,000 workers. It costs the same 3 s where only that pair's datagrams are blocked, and only in a stampede.
The later first retransmission was not kept: with it, a simulated stampede on a full link missed its bound.

The final code, on other sizes, in three alternating runs:

| | Before | After |
|---|---|---|
| 32,000 workers, 20 givers, a third of a core: served | 10,686; 11,916; 11,175 | 15,553; 14,389; 11,959 |
| The cores that the shard got | 0.28; 0.31; 0.29 | 0.34; 0.34; 0.31 |
| Dials | 2,419; 1,395; 480 | 8; 0; 46 |
| Deferrals | 109,000 to 123,000 | 59,000 to 62,000 |
| 40,000 workers, one core, none fails: p99, s | 7.1; 7.8; 5.7 | 5.8; 5.2; 5.2 |
| Shard µs a peer | 165; 181; 166 | 157; 149; 150 |

Each peer that cannot be served still costs a read and one or two deferrals. With 40,000 workers on a quarter of a core, the host therefore serves 6,600 to 8,300, where 10,500 fit without the others.

## What stands in the way

The host is now busy throughout, so only the cost of a peer is left. In a profile of one core, X25519 has 54% of an unknown peer, the kernel 15% and the protocol 14%.

On four cores, the shared machine did not separate the versions. In the last two pairs, the host had under 80% of its cores.

| 50,000 peers, four cores: p99, s | First pair, with an earlier version | While other processes took half of the cores | Last two pairs |
|---|---|---|---|
| Unknown, 746687a | 2.2 | 3.6, 6.2 | 2.7, 2.4 |
| Unknown, invitations | 1.4 | 3.1, 5.4 | 2.9, 2.9 |
| Returning, 746687a | 0.025 | 1.9, 3.2 | 0.043, 1.8 |
| Returning, invitations | 0.51 | 4.8, 3.7 | 0.76, 0.046 |

An unknown peer costs 176 to 219 µs there, and a p99 of 0.8 s needs 144. The last pairs may show a real loss: 208 and 219 µs against 181 and 189. One untested guess is that offload threads,
which compete with the four drivers, start more often behind the short queue. A returning peer costs 52 to 64 µs while the host keeps up, which is up to 80% of four cores. A host that falls behind
pays 80 to 110, since deferrals and the peers' releases then add to the same second. Its socket no longer drops anything, against 51,000 datagrams at 746687a.

The profile of a returning peer is flat, with no function above 4%: protocol 44%, kernel 25%, allocation 10%, hashes and ciphers 9%. The largest functions are those that first touch a session's memory, such as
`advance`, `compute_load` and `handle_timeout`. All keyed hashes together take 2.5%, and a certificate's second verification is one of about a dozen, so we kept it. It also notices a giver that was evicted while the handshake waited.
