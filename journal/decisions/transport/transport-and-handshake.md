# Transport and handshake

**Conclusion.** A session owns no socket, and its first message carries calls.

## Problem

One shard is given to 5,000 workers in a second, and there are 2.4 million possible worker-shard pairs. The figures in
the next table were measured before this code existed and come from the design study (`anchors-measured.md`), on a
one-core host.

| Option | Host CPU a new peer | p99, 5,000 peers in 1 s | Host CPU a call, 1,000 peers | Bulk, GB/s a core | Idle memory |
|---|---|---|---|---|---|
| tonic, mutual TLS | 587 us | 2,093 ms | 60 us | 0.95 | 49 KiB and a socket |
| rustls alone | 400 us | 1,058 ms | 18 us | 1.85 | 15 KiB and a socket |
| quinn | 967 us | 3,804 ms | 32 us | 0.45 | 35 KiB |
| Noise NNpsk0, TCP | 171 us | 1.9 ms | 13 us | 3.0 | 2 KiB and a socket |
| Noise NNpsk0, UDP | 150 us | 5.3 ms | 7 to 9 us | not measured | 1.6 KiB |

The stampede is won by the handshake, not by UDP. UDP removes a round trip, the descriptors and 40% of the CPU of a
call; TCP is six times faster than QUIC for bulk. So a session uses both, and owns neither.

## Decisions

These were made by argument, before there was anything to measure. Later entries have the measurements.

- **Acknowledge channel offsets, not packets.** QUIC-style packet acknowledgement needs a table of sent packets, and has
  no meaning for bytes on a TCP connection or in a wormhole. With offsets, a channel has three cursors (acknowledged,
  on the connection, sent), and losing any path is one operation: move a cursor back. The price is that a timeout
  resends the whole window, which is at most 96 KiB; one reported gap gives selective repair for the common single loss.
- **No replay window.** Every frame that carries data is idempotent, so a session keeps only the highest packet number
  of each kind of path, for leases and path changes.
- **Stream lifecycle travels on the message channel.** Credits, ends and aborts are reliable for free, and the transport
  needs no persist timer or FIN state.
- **Stream bytes never overtake their call.** The design allowed that, which needs a buffer for unknown channels and a
  limit for it. Instead a connection first repeats the unacknowledged announcement, usually about 100 bytes.
- **A growing datagram window.** The design fixed it at 10 packets. The peak workload has bursts of 64 calls with about
  40 KB of replies, which would have given almost every session a connection. The window now follows AIMD up to 96 KiB.
- **The kernel's accept queue is the waiting list.** A first sketch had `Busy` frames, reservations and call-backs, and
  could livelock when both sides were at their limit. Not accepting is fair and needs no frame. To keep waiting streams
  from timing out, they move 8 KiB a second in datagrams.
- **Eviction half-closes.** Closing at once discards up to a window of data on each turn, and a slow path might never
  finish a packet.
- **A lease lasts 7/6 of `lease_duration`.** A pause can start just before a renewal is due, so without the extra
  interval a pause shorter than the lease could end a session.
- **Keyed BLAKE3 for MACs and key derivation.** The study measured 232 ns against 285 ns for HMAC with a prepared key,
  and a prepared HMAC key is over 1 KiB a session where BLAKE3 needs 32 bytes.
- **Randomness comes from one seeded generator.** The simulator needs that, and it avoids the 71 to 81 ms that the study
  saw aws-lc spend on seeding in the first handshake of each process.
