# The cost of a byte on one connection

**Conclusion.** With four streams, a received byte costs 1.3 to 1.45 times the control's CPU time instead of 1.6. A sent one gained at most 5%, and costs 1.1 to
1.3 times as much. A single stream beside idle threads is unchanged, at 76% of the control's rate: the rest is tokio waking those threads, and bypassing the driver did not remove that.

The control is AES-GCM on TCP. All figures are from `bulk stream` on a shared Xeon machine, as medians of three to five alternating runs. Its rates
varied by a factor of two, so CPU time decided.

## Where the time went

Samples of 250 µs for 8 GB in four streams, before these changes:

| | Sender | Control | Receiver | Control |
|---|---|---|---|---|
| Cipher | 3,844 | 4,834 | 3,668 | 3,912 |
| The kernel's copy | 1,380 | 1,407 | 3,812 | 2,936 |
| The program's comparison | | | 3,067 | 1,801 |
| The rest of the kernel | 9,076 | 8,256 | 3,813 | 2,763 |
| Tercet, tokio, clock and allocator | 2,368 | 160 | 4,942 | 720 |

There is no extra copy. The driver woke each reader, on its own thread, so the bytes were in another core's cache. The remainder is flat: no
function of ours has 1%.

## What each change gains alone

| Change | CPU s/GB, four streams | Kept |
|---|---|---|
| The connection's task wakes the reader | Receiver 0.57 to 0.53; in another series 0.52 to 0.46 | Yes |
| A partial packet takes no lock | Nothing alone; with the previous one, 0.47 | Yes |
| `TCP_NOTSENT_LOWAT` of 512 KiB instead of 64 above 260 MB/s | Sender 0.56 to 0.53; downloads of 4 MB from one core, with a fixed limit, 0.46 to 0.43 | Yes |
| The window also grows if half of it takes under 1 ms | None. Windows of 2, 4 and 8 MiB gave 5.1, 6.0 and 6.4 GB/s in a quiet period, and no gain in a busy one. | Yes |
| Operations do their session's bookkeeping, and notify the driver only for a datagram or timer | None; up to 5% for one stream, and a new session's 4 MB lost 5% | No |
| Up to four packets for each poll | 0.42 to 0.43 | No |
| Twice the read-ahead; no spinning; a yield for each 1 MiB | None | No |

The two that were built are in "Pass a stream's bytes to its connection without the driver" and "Lower the cost of a byte on a fast connection", and were removed by
"Notify the driver of every operation on a stream again" and "Poll one packet at a time again".

## What stands in the way

- **Idle threads.** One stream costs 0.56 and 0.66 s/GB, against 0.42 and 0.43 for four. For 15,000 records, both ends made 35,000 `futex` calls and 16,000
  writes to tokio's `eventfd`; the control made about 100 of each. Most came from `run_task`, where a worker that finds a task wakes another. They remained without the driver.
- **An immutable file** uploads at 1.6 GB/s against the control's 2.0, the same ratio as bytes in memory. We found no cost of its own.
- **`save`** took 1.0 to 1.3 GB/s against 0.80 to 0.85 here, where the disk writes about 1 GB/s. Without a synchronization it gets 1.37 against 1.48, and the
  sender's core is the limit. So where `fsync` is almost free, as it probably is on the machine of [known-causes](../../measurements/known-causes.md), early writeback has nothing to gain.
  The receiver spends 1.2 s/GB against 0.6, mostly on two switches of threads for each write. Passing the control would need encryption and writes on two cores.
- **A new session's 4 MB** costs a one-core shard 0.55 to 0.59 s/GB, against 0.47 in an open session and 0.40 for the control: about 0.4 ms for the handshake, the connection and the first datagrams.
  An unpaced stream already dials with its first credit.

## Python and the command

1 GB over loopback, with a host in Python, in GB/s:

| Interface | GB/s |
|---|---|
| Python: iterate; send a file; write to a pipe | 1.3–1.4; 1.4; 1.6–1.9 |
| Python: `save` without `sync`; send `bytes`; `read_all` | 0.8–1.2; 1.05; 0.6 |
| The command: to a file; to `/dev/null`; from standard input; to a pipe | 0.7–0.9; 1.0–1.2; 0.6–0.8; 0.7–0.9 |

Output to a pipe cost the most CPU time, with a poll and a write for each 4 KiB. Writing what the pipe has room for lowers that from 2.0 to 1.4 s/GB, with its reader.
The rate is unchanged, since a pipe of 64 KiB makes both processes alternate. `read_all` faults in its bytes twice, and was left.
