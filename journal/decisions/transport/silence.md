# Reactions to silence

**Conclusion.** A silent session probes over TCP from a budget that both ends' sizes limit, and moves only if TCP alone
answers.

At aea54ba a session that had no answer for 1 s moved to TCP and kept the connection. The pacing of those dials was a limit
of each node, which does nothing for 5,000 nodes with one session each.

Method: a fault of 1.5 s on a link of 10 Gbit/s, with 5,000 clients, 5,000 calls a second in each direction,
and a host on one core, which that load keeps half busy. The machine was shared, and its speed varied by about 2x between runs.

| Design | Host's peak connections after a 1.5 s cut |
|---|---|
| aea54ba | 3,936 (3,275–4,296) |
| Budget, comparison of both paths, and a close when datagrams answer | 497 (one run) |
| Also spread by the host's session count (8c6a6d4) | 78 (0–829) |
| The same, with a busy loop on the host's core | 507 (75–563) |
| Ping timeouts that grow with that count, and no refill while datagrams arrive (c4a9fa3), with that loop | 34 (0–55) |
| 2c18fa3, without the loop | 43 (33–119) |

**The wrong guess** was that a ping timeout of a few round trips tells blocked UDP from a working path. A host that works off a
backlog has hundreds of milliseconds of datagrams in one socket, and serves a new connection at once. So TCP answered first,
sessions moved, and each move refilled the host's own budget. A client cannot see that queue, but its length is bounded by the
host's number of sessions, which a two-byte frame now reports. The cost: if UDP really stops between one worker and a host with
5,000 sessions, the move takes up to 6 s instead of 1 s, and the host is suspect meanwhile.

That wait is now skipped where it protects nothing: on a link with an open connection, and on a node that has moved another link and received
no datagram since. The second rule replaces the refill of the budget. With 2,048 sessions, a test moves such links within 2 s. A single blocked pair
still takes up to 6 s. Its worker sees the same as each of 5,000 does when the host pauses, and they can dial sooner only by dialling faster.

**A probe is one SYN.** The kernel repeats a SYN after 1 s with no ping before it, so after a cut it often arrives first. With
that repetition, the third design had 277 (109–425) connections.

**An 11 s partition.** On a quiet machine recovery took 1 s (one run). On a loaded one the backlog overflows the host's socket, and
recovery took 5 s (2–6, nine runs), as at aea54ba (4.5–5.5), although with at most 136 connections against over 4,300. A few percent
of the sessions lost their first retransmission and then waited a backoff of 7.5 s, because the peer's own calls suppressed the
pings that would have ended it. Resetting the backoff once gave 4.5 s (3.5–5). Limiting it at every arrival made pongs cause
retransmissions without end. It is now limited whenever data arrives: 5 s (3.5–5.5) with 105 (100–200) connections, and 1 s at half
the call rate (one run). The machine's own stalls count in those figures, so they do not separate the variants, and the target of 3 s
is not shown for a host that is short of CPU. [partition-recovery](partition-recovery.md) has the grid's figures.

**Killed idle peers.** Once a closed port no longer ended a session, a host pinged and dialled 60,000 killed peers every second
until their leases ended, and its core was full for 50 s. Only a link with a waiter now bypasses the budget, and pings to the others
halve the time that the lease has left. That took 20 s of CPU in 75 s, and delayed an unrelated call by at most 1 s (one run).

**Slow connections.** A record of 256 KiB takes 32 s at 64 kbit/s, and is acknowledged only as a whole. `TCP_USER_TIMEOUT` would
leave the decision to the kernel, but is not portable and is invisible to the simulator. The receiver instead reports that part
of a packet has arrived. Counting any byte failed in the simulator: after a corrupt length prefix, pings looked like progress
until the lease ended. 300 KB now take 41 s at that rate (one run).

**The shared socket.** Linux holds datagrams for an unresolved neighbor for 3 s, and charges them to the socket. With the default
`wmem_max`, 100 handshakes a second to dead neighbors delayed a healthy session's call by 2,864 ms at aea54ba. Dropping only
retransmissions above half of the buffer gave 610 ms, and dropping first messages too gave 6 ms (one run each). A new handshake may
then need its fallback to TCP. A second socket on the same port was rejected, because it would receive datagrams too.

**One timer for all channels** was an older fault that the simulator found meanwhile. Any acknowledgement restarted it, so a slow
stream hid a lost message for 60 s. Acknowledgements now also scan the channels, at most once in two timeouts.
