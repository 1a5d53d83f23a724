# Secondary connections for a session's streams

**Conclusion.** A session opens up to one connection for each worker thread, and each stream uses one of them at a time. Four streams between two
four-core nodes move 88% of what AES-GCM on four TCP connections does on a quiet machine and 60 to 70% on a busy one, instead of 38%.

One task encrypts and writes for a connection, and half of its time is the kernel's, so only more connections use more cores.

## Figures

`bulk stream concurrency=4 transfers=4 bytes=1e9` on eight cores of a shared Xeon machine. Its virtual CPUs often waited for their host, so only
the alternating runs of one row compare.

| Version | GB/s | Control | CPU s/GB of sender; receiver |
|---|---|---|---|
| One connection, one run | 1.35 | 3.6 | 0.65; 0.70 (control 0.43; 0.37) |
| Secondary connections alone, two runs | 3.3 and 5.0 | 6.0 and 8.1 | 0.60; 0.62 (0.47; 0.38) |
| With the [cheaper byte](cost-of-a-byte.md), five runs in a quiet period | 8.5 (8.0–9.0) | 9.7 (9.1–10.9) | 0.42; 0.43 (0.39; 0.33) |
| The same, four runs beside compilers | 3.7 (3.5–4.9) | 5.2 (4.4–5.9) | 0.53; 0.53 (0.41; 0.37) |

The control's connections share nothing. Ours share a lock and a driver, so one preempted thread delays all of them.

A blob of 2 GB between two runtimes of four threads, over loopback into a storage that discards, took 11.0, 13.9 and 15.6 Gbit/s with four connections, and 8.4,
9.9 and 10.9 with one. The aim of 22.5 is missed (K78). Both ends together spend about 2.4 s/GB, of which BLAKE3 takes 23%, copies in user space 15% and the cipher 10%.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to open one | Each connection has delivered 8 MiB in 40 ms, and more streams are sending than there are connections | "The writer is always busy" sees only the sender's core. A rate also covers the receiver's, and a network that limits each flow. Slow links and short transfers never reach it. |
| How to move a stream | It sends nothing until its old connection has delivered its bytes. Others keep that connection busy. | Repeating those bytes wastes a window for each move, and needs a limit against oscillation. |
| Which stream moves | One of a connection that has two more sending streams than another | A fixed assignment counts idle streams, and stays uneven when streams end. |
| Replays | A path kind of their own, a token for each connection, and a highest packet number for each | With the primary's path kind, a copied packet could replace the primary connection. |
| Who dials | The node that has dialled the primary connection, to the same address | The roles of the handshake do not say who is reachable. |
| Large messages | They stay on the primary connection | Later calls wait for them, so they keep their priority there. |

All packets take their numbers from the session's one counter, under the partition's lock, so no nonce repeats. A stall or a refusal stops further
attempts for half a lease; a reset does not. The read-ahead follows the shortest queue, or one stalled connection would stop every source.

We added a hook for `SO_MAX_PACING_RATE` ("Let a link set the pacing rate of its connection"), and removed it ("Remove the pacing rate of a
connection"), since the transfer scheduler uses a window instead.

## Simulation

`tercet-sim run --concurrent-streams` ran 11,000 seeds, with 12,165 ends of secondary connections and 7,485 faults of single connections. No stream
delivered a wrong byte, and every table emptied. Two seeds exceeded the bound on a stalled call, by 0.4 s and 6 s (K136). In the first, the caller had
`max_connections = 1`, and so no secondary connection; the second was not traced. A first version also dropped the bytes of connections during their
handshake, which then timed out without another dial ([since fixed](../../bugs/paths-liveness/silent-handshake-connection.md)).
