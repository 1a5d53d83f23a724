# Plain sockets lose 4% of jobs on a few shards beside large artifacts

Two fleet runs lost about 4% of their jobs, on about one machine's number of shards. Only their summaries were kept, which had
no cause. A rehearsal shows the same symptom, but nothing proves that the fleet had the same cause.

**Ruled out by reading.** Node ports are below the ephemeral range, and a failed bind ends the run. The accept loop and UDP both
retry. An unconnected UDP socket gets no ICMP errors, so its receive loop did not end, although it now survives errors too.

**Rehearsals** of `peak` on 8 namespaces, with 339 nodes and artifacts of 143 MB. The machine was shared.

| Machines | 0.3.0: failed jobs or handoffs | Now |
|---|---|---|
| 800 Mbit/s at an MTU of 1,500 or 60,000; 300 Mbit/s at 60,000 | None | |
| One shard machine has a fifth of a core | 4.0%, and 10% in a void run; all on one shard, while every artifact succeeded | None |

**Cause.** Tokio runs every ready task between two polls of the UDP task, which then handles at most 128 operations. An upload
could read 16 MB in one turn. A shard that lacked CPU time spent it on transfers, and its receive buffer overflowed for longer than
the 12.7 s of a call's retransmissions. The fleet's hypervisor and tunnels took a third to a half of its cores.

**Fix.** Transfers take turns by chunk, on gRPC too (`ready_task_waits_for_few_chunks_of_many_transfers`). With 2,000 recipients
of `stampede-download`, one run each:

| Plain sockets | First result p99, ms | Residents' p99, ms | Median transfer, s | Last, s |
|---|---|---|---|---|
| 0.3.0 | 3,113 | 2,654 | 1.88 | 3.15 |
| Now | 0.7 | 17 | 2.46 | 2.59 |

**A second defect.** In `distant`, plain sockets failed 3% of handoffs, to shards that had no loss of their own, and 28% behind 246
links. Calls of up to 14,000 bytes are IP fragments at an MTU of 1,500, and incomplete ones fill the kernel's 4 MB for reassembly
for 30 s. That is inferred from the pattern and the fix; the counter was not read. Such a call now changes to TCP, and the run's
namespace keeps fragments for 1 s. Neither run has failed a call since. The fleet's MTU was 60,000, so this was not its cause.

**Failed attempt.** The first version changed to TCP after 100 ms, and capped the backoff at 1.6 s. It failed 14% in a void
rehearsal with the slow machine. Both add load to a busy shard, so TCP now follows the third datagram, and the backoff has no cap.

**Next time** the report's table of failures gives the message, the machines of the peers, and each kernel's drop counters.
