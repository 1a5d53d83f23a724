# Explicit connection slots

**Conclusion.** The responder grants connections explicitly, so a peer can tell a queue from a dead host. Its queues are
replaced by admitted-transfers.

**Problem.** Sessions waited for a connection in the kernel's accept queue, so a peer could not tell a queue from a dead
host. The pool therefore sent datagrams only to avoid timeouts, and changed its behaviour at 255 sessions
([pool-fairness.md](pool-fairness.md)). With the default of 64 connections, 1,000 clients with 8 downloads each had 106
timeouts, and a 100 KiB call beside 3,000 uploads took up to 8 s.

**Design.** The responder grants slots in order, and the initiator then dials. Each datagram repeats its sender's state
of that negotiation, so no message needs an acknowledgement. Short and slow transfers use a token bucket in datagrams.

Figures are single runs of a load test with a one-core host, on a machine whose other cores were busy.

| Step | Case | Before | After |
|---|---|---|---|
| Slots, with a limit from the descriptor limit | 100 KiB call beside 3,000 uploads, p99 | up to 8 s | 18 to 83 ms |
| The accept loop does not wait behind bulk data | 1,000 x 8 downloads | 0.63 GB/s | 0.94 GB/s |
| Streams wait before the source read, not before the write | The same | 0.88 GB/s | 1.63 GB/s |
| At most 128 unused grants | 5,000 downloads of 1 MiB, p99 | 13.2 s | 4.8 s |

The second row also changed the stream length from 4 MiB to 1 MiB. The last one includes a change of the streams'
read-ahead that was made at the same time.

## What failed

- **Granting every free slot at once.** Dials then outran the accept loop and timed out. A failed dial means that TCP is
  blocked, so those sessions moved their bulk data to datagrams, which slowed the host further.
- **A small pool for efficiency.** With 256 connections for 3,000 uploads, the host moved 1.9 instead of 2.8 GB/s, and a
  1 MiB call took 7.7 s instead of 0.6 s.
- **Dialling every silent peer at once.** In a partition of 9 s, a scheduler reached 1,247 connections. Such dials are
  now paced, until one of them shows that only UDP is blocked.
- **One silence limit for all pools.** After 250 ms, a pool of 800 evicted streams that only waited for the CPU: 10,318
  evictions for 5,000 downloads instead of 4,779. The limit now grows with the pool.

## Downloads in a stampede

On virtual machines, 100 KB downloads starved a stampede's handshakes. Grants are therefore throttled while handshakes
wait. On one machine, with half of a core for the host, that gained nothing: the first result's p99 was 0.96 and 0.80 s,
against 0.86 and 0.40 s for an earlier build, and the downloads ended 0.9 s later. That machine does not show the
starvation, so only a run on several machines can justify the throttle.

## Rejected without a measurement

- Refusing a connection that has no grant. Peers without UDP would race for each free slot; the accept queue keeps
  their order and needs no descriptor.
- Never dialling a silent peer. Silence is also the only sign of a firewall that drops UDP, and a refused dial is the
  proof that a process has ended. Those dials have a budget of their own instead.
- Refilling tokens during a wait. A stream with a small window would leave the queue whenever its tokens sufficed.
