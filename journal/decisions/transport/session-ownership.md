# Sessions that own their state

**Conclusion.** Each session owns its tables, so that limits and threads can follow peers.

## Problem

`Endpoint` had 28 fields and 192 methods in 19 files (without streams), and every table was node-wide. A limit could not
be stated for one peer, and nothing could be moved to a second thread.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who owns a reference and its unsent calls? | The partition. A session owns only the import. | The session. A placeholder or promise moves between sessions, and the application can use it while it is in a message. |
| How does a reference cross partitions? | It does not. A partition dials its own sessions, and a gift is lent with its fence. | Choosing the partition by the host's ID, which moves every received reference and its calls. |
| Revocation | A group of exports for each revoker, shared under a mutex; messages only to members | A broadcast. A confirmation that is in flight between two partitions escapes it (the model has the counterexample), and marker messages would cost the square of the partition count. |
| When does a fork learn its object and rights? | With its confirmation | At redemption. The later message also serves gifts of promises, whose object does not exist yet. |
| Received payloads | Copied into a `Vec` | A slice of the read buffer, with which a small queued call pins memory that nobody is charged for |

## Result

The largest type is `Export`, with 20 fields and 58 methods in one file; `Endpoint` is a facade with one field. The layer
grew from 4,600 to 9,800 lines and from 23 to 50 named constants, with the features of
[dropped calls](../handoffs/dropped-calls.md), [reply memory](../streams/reply-memory.md) and [handoffs](../handoffs/definite-handoffs.md).

Instructions of all endpoints for one operation, with the transport and without sockets (callgrind, 64-byte payloads):

| | Before | First version | Requests written in place, a fast path for steady exports, summaries once a batch |
|---|---|---|---|
| Pipelined call | 8,642 | 9,289 | 8,646 |
| Lone call | 26,131 | 29,514 | 28,859 |
| Call that returns an object | 44,728 | 50,004 | 48,789 |
| Gift and first call | 82,929 | 92,835 | 91,033 |

I expected fewer look-ups to make calls cheaper. They did not: the hash look-ups were cheap, and deadlines, accounts and
the run queue cost as much. In the grid at 40 calls a second for each worker, this layer has 5% of the CPU time and the
kernel 46%.

A hosted reference took 550 bytes before and 644 in the first version. Allocating a queue's buffers only while it has
calls, and storing no grant for unrestricted rights, together brought it to 533.

## Found by the simulator

- A released reference that had made no call counted as not accepted, which broke its local gifts.
- `Skip` moved a truncated queue past discarded calls, so a gift behind them was confirmed: one seed in about 33,000.
- An expired export re-armed its timer forever while its failed streams were still counted.
- The host kept a revocation only up to the latest expiry that it would then accept. A certificate from a giver with a fast
  clock became acceptable after that, so a clock decided safety. The record now lasts until the true expiry, and is
  shortened only when the session ends, together with the accepted expiry.
- Breaking a reference from a position before its confirmation let earlier calls run after a failed handoff.
