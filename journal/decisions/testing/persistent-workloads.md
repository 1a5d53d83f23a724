# Persistent objects and resumable artifacts in the grid

**Conclusion.** A shard appends execution counts and upload offsets to a mapped log, and a resumable artifact is compared byte for byte with its
generated content. `crash.toml` passes at a fifth of its size. Off loopback, the kernel's limit on ICMP errors made six times as many calls end unknown, until holders
began to withhold calls from a silent host.

## The execution index

It must continue across SIGKILL, and be stored before the reply.

| Option | Result |
|---|---|
| Count the `run` events of the earlier histories | Not built. The history would then be checked against itself. |
| A `write` for each call | Not built. It costs 1,244 ns against 93 for [the mapped log](history-checking.md). |
| A mapped table with a slot for each object | Not built. Fresh objects need an allocator, and the grid would need unsafe code. |
| The history's log format, in a file of its own | Chosen. A successor replays its predecessors' logs. |

A kill between the history's record and the store's can reuse an index whose reply was never sent, which no caller can observe.

## Resumption

An ordinary artifact ends with its digest, so an interrupted one has no verified prefix, and a hasher's state does not survive the shard. Checkpoints
of digests would need a second protocol for uploads. The reader of a resumable artifact instead generates the content and compares it, so an offset
always means verified bytes. A shard rejects an upload that starts beyond its stored offset, which tests the store too.

## Runs

Single runs on a shared machine. No history had a violation, and no reference broke.

| Run | Affected calls that succeeded | Unknown calls |
|---|---|---|
| `crash.toml`, 1,286 processes, 40,000 calls/s, loopback | 99.7% | 886 |
| The same in five namespaces, 202 processes, 10,000 calls/s | 97.7% | 1,763 |
| The same with `icmp_ratemask = 0` | 99.6% | 292 |
| `crash-small.toml`, behind links; 9 artifacts resumed | 94.9% | 651 |

On loopback every holder learned that the port was closed. In namespaces, 23 of 41 learned of the crash only from the successor, and transmitted calls
until then. The cause is Linux's limit on the rate of ICMP errors, from which loopback is exempt: without it, all 35 learned of the closed port.

A holder now withholds calls once an acknowledgement is 100 ms late. The run in namespaces then has 99.5% and 413, and `crash-small.toml` 97.1% and 364.

`faults-small.toml` also passes, with two seeds, when 70% of its objects are persistent and its artifacts resumable.
