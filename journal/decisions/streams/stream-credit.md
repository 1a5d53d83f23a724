# Stream credit and memory accounts

**Conclusion.** Real bytes are charged, not reservations.

## Problem

Every stream reserved 64 KiB when it was announced and 2 MiB from its first read, and reservations counted like real
bytes. Real bytes, such as sources' read buffers, did not count at all. Of the 16 cases in `tests/isolation`, 15 failed:

- 100 log streams were charged 21 MB while the heap had grown by 0.8 MB.
- 3,000 unread downloads were charged 20 MB while the heap had grown by 214 MB.
- The 508th upload on a reference was refused, and so were uploads of a stampede.
- A large reply was refused when the caller was short of memory, which made its outcome unknown.

## Decisions

Timings are from a shared machine on which one configuration varied by 30% and more; single runs unless stated.

**Promises are apart from bytes.** Unused credit limits further credit, never a call. Streams may commit three quarters of
`max_buffered_bytes`, and anything else seven eighths.

**The guaranteed share is a 32nd of the limit, divided among the holders.** A larger one is tempting, but memory cannot be
taken back. If holders arrive one after another and each keeps its share, they hold the harmonic sum: with a quarter of the
limit, 6,000 of them would exceed the limit by more than its size. Shares divide along the tree of gifts, so invented
identities split their giver's.

**Credit expires at the receiver.** The alternative was a frame by which a sender returns credit, but a paused sender
returns nothing. A lower limit can cross bytes in transfer, so those are accepted while the reader waits or memory allows.

**The initial credit belongs to the session:** 128 KiB, of which a stream takes half of what is left. A sender that has used
it says so once, in the packet of its first bytes. Inferring that from the bytes would cost a round trip after the dial.
At first any `Credit` frame returned a stream's part, even a window of 5 KiB for 64 KiB of unread bytes; 3,000 streams that
opened one after another then held 165 MB.

**Large payloads get memory for all of their bytes, or wait.** Letting a waiting payload send its first 128 KiB would start
the dial earlier, but 7,000 such prefixes fill the node and none can finish. A payload above 256 KiB therefore costs a cold
session one more round trip; the window that it opens spares the following ones. The simulator found that the calls behind a
waiting payload can hold the memory that it needs. A payload is therefore refused, with the limit's name, once no waiter of
the node was served for its timeout.

**Many streams take large windows in order.** Dividing the session's budget evenly gave 10,000 uploads 4 KiB each.

| 10,000 uploads of 128 KiB | Seconds | Cost of one, against 1,000 uploads |
|---|---|---|
| Even division | 3.6, 3.9 | 2.4, 2.8 |
| In order, while granted bytes keep arriving | 1.0, 1.1 | 0.9, 1.1 |

The first version of that let a reader that was not waiting take an uncounted minimum window: 10,000 abandoned streams
buffered 165 MiB instead of 25.

**A queued stream follows its reference.** Until its first read, a stream's timeout counts from the last progress of any
stream that is being read on the same reference. Both ends can see that without a new frame. The first version reported
progress by each stream's own timeout, so a stream with a timeout of 1 s failed behind one with 30 s. Reports now follow
the session's shortest timeout.

**Users' chunks are wrapped.** The endpoint drops acknowledged chunks under the lock. Handing them back would have touched
every place that drops a buffer; a wrapper whose destructor sends the chunk to a task needs no cooperation.

## Not built

With 3,000 uploaders each has about 256 KiB, and credit datagrams take 10% of the host's core. A node-wide queue for 1 MiB
windows would save most of that. But paused peers would hold those windows for seconds while healthy ones wait behind
them, which is the fault that this design removes. The gain at stake: with `max_buffered_bytes` at 4,500 MiB, 3.34 GB/s
against 2.39.

Delaying each constrained stream's credit by a multiple of its queueing delay needs no shared queue, and was tried. It
gave 2.81 GB/s (2.64 to 2.96) against 3.12 (2.46 to 3.68) and more credit frames, not fewer. It did cut a concurrent 1 MiB
call from 680 to 230 ms.
