# A save synchronizes as it goes, and peers share descriptors and disk threads

**Conclusion.** One `fdatasync` at a time runs beside the writes, with a window that follows the disk's measured rate. One semaphore type, of which a peer
gets at most twice the free permits, shares both the descriptors and the blocking threads.

## The problems

The disk is emulated by a preloaded `fsync` that sleeps. The machine was shared with compilers.

| Case | 0.3.0 | Now |
|---|---|---|
| 800 MB to a disk of 20 MB/s | The call times out in the final `fsync` | Completes in 40.2 s, at the disk's rate |
| The same from 100 and 400 clients; 1 GB from 1,500 | Not measured | All complete, at the disk's rate |
| 4,000 small saves at 200 ms an `fsync`: another peer's slowest read; the saves | 1,833 ms; 5.2 s | 87 ms; 9.9 s |
| A save of 4 GB is aborted: another peer's slowest call | 198 ms | 0.5 ms, and 4.7 ms in a second run |
| 240 downloads at once with `ulimit -n 120` | Not measured | All complete |

## Writeback

- **`fdatasync`, not `sync_file_range`.** The latter is Linux's only, does nothing on some file systems, and waits neither for metadata nor for
  the disk's cache, so the last `fsync` could still be long. An early failure must reach the caller, since the kernel reports it once.
- **A fixed window fails either way.** 32 MiB is 160 s for one of 100 uploads that share 20 MB/s, and 1 MiB limits a disk of 200 ms to 5 MB/s. The window is what the disk
  wrote in the file's shortest synchronization plus 0.25 to 1 s. The shortest one stands for the latency, which a smaller window would not lower.
- **Wrong guess:** a target of 1 s and a growth of 4 times. One of 100 uploads timed out, presumably the first, whose window had grown on an idle disk.
- **No window is enough.** With 400 uploads, each file gets 50 KB/s, and 174 timed out on their last 2 MB. One `fdatasync` shows no progress, so that looked like a
  stall. Now the end of any synchronization on the device counts as progress for the streams that wait for it, and none of 1,500 fails. To carry that
  progress to the caller, the stream's channel stays open from its last byte until the commit. That needs no new frame.
- **Rejected:** a window for each device, which idle streams would hold with their unsynchronized bytes. Reporting progress on a timer, which would hide a stalled disk.
- A file of up to 1 MiB now takes two synchronizations instead of three, because its link precedes the first.

## Shares

`open` has no node or peer as a parameter, so the driver names the caller in a thread-local while it polls a handler. A received stream
remembers that caller, and a save finds it through any wrapper by the same observation that relays use.

- **Half of `ulimit -n`, counted.** A smaller budget that never overlaps with the connections' three quarters would make a caller wait at 128 files of 1,024,
  where 0.3 served 1,000. So `EMFILE` can still occur; an `open` then retries while other streams hold descriptors.
- **Rejected:** using the number of a new descriptor as the count of open ones. It sees the application's too, but holes make it meaningless under churn.
- **Calls that need several files** would deadlock, each holding one. If such calls never waited, a burst would exceed the budget by their number of files. So one
  call of each peer at a time is exempt.
- **Added after an independent test:** [loans to a stalled peer](../../bugs/file-streams/results-before-reads.md), and
  [permits for single reads](../../bugs/file-streams/reopen-deadlock.md).
- **Outside a handler**, `open` never waits: the program may be collecting files for one message.
- **Cost:** one peer gets 171 threads instead of 512, so its own saves take longer on a disk whose synchronizations overlap perfectly.
