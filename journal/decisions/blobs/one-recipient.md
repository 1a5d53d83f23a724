# Verifying and resuming a blob for one recipient

**Conclusion.** A resumed fetch verifies its partial file instead of trusting a record of it, and a source verifies every range that it
sends. One recipient gets 10 to 13 Gbit/s, more than a stream, but half of the aim, because a session has one connection.

## The partial state

| Option | Why not, or why |
|---|---|
| A bitmap of the pieces that have arrived | It must reach the disk after its pieces, so it needs synchronizations, and it cannot notice later damage. |
| **The hash tree, and verification at the start** | Chosen. No order of writes matters. Resuming 3.2 GB took about 2 s. |

4 GB with the recipient killed at 80% moved 4.013 GB, and with the host killed and restarted 4.010 GB. Proofs are 0.2% of that.

The description could carry the proof of the length, but that is 2 KB for each of thousands of recipients. The last piece goes first instead.
At first it preceded everything, and the host then sent it to every new recipient; it now only wins ties.

## Speed

4 GB from `tmpfs`, between two namespaces with four cores each and a `tbf` of 25 Gbit/s, on a machine shared with compilers.

| Version | Gbit/s into a storage that discards | Cores of host and recipient |
|---|---|---|
| A plain stream, as the control | 7.2 to 8.9 | 1.1 and 0.8 |
| A new buffer for each segment | 10.2 to 10.4 | 1.8 and 1.7 |
| Reused buffers, and blocks read in place | 12.1 to 12.9 | 1.7 and 1.9 |
| **Reused buffers at both ends, and verification before sending** | 9.5 to 12.4 | 1.5 to 2.1 and 1.4 to 1.9 |

The first version skipped the sender's verification unless the file's modification time had changed, which
[leaked changed bytes](../../bugs/blobs/first-review.md). Verifying always costs about 0.3 ns a byte.

Half of the cores are idle, and the connection's task is the limit. A fetch already runs four streams, so several connections for a session would need no
change here. At 1.3 ns a byte on each side, four cores would then carry about 24 Gbit/s, and less into a file.

Hashing at the host runs on one thread, at 2 to 3.6 GB/s, before the first byte leaves. It is the largest part of an upload on a fast link
that could still be removed, by hashing subtrees in parallel.
