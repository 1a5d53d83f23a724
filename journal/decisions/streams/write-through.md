# A stream's task writes its own records

**Conclusion.** A stream's task encrypts and writes its chunks itself, neither end wakes its driver for a record, and a receiver sleeps until a whole packet has
arrived. One stream between idle threads moves 92% of its control instead of 65%, and four streams match theirs.

All figures are from a shared virtual machine with a load average of 20 to 60, as medians of alternating runs. The control is AES-GCM on TCP.

## Problem

A record passed four tasks: source, driver, connection, driver. Tokio wakes an idle thread whenever a second task becomes ready, and each wake-up of an idle virtual CPU cost the waker
about 15 µs, against 50 µs for the record's encryption. The cipher and the kernel's copy cost the same as in the control.

## Changes

| `stream bytes=1e9`, seven runs | GB/s | Sender, CPU s/GB | Receiver |
|---|---|---|---|
| Before | 1.38 (1.12–1.82) | 0.87 | 0.75 |
| The stream's task writes, and neither end notifies its driver | 1.53 (1.14–1.75) | 0.73 | 0.64 |
| Also `SO_RCVLOWAT` for the rest of a packet | 1.96 (1.61–2.40) | 0.59 | 0.58 |
| Also larger windows and an acknowledgement for each 8 MiB; not kept | 1.96 (1.65–2.44) | 0.56 | 0.55 |
| Also 4 MiB unsent in the kernel and no spinning; not kept | 2.12 (1.72–2.18) | 0.53 | 0.56 |
| Control | 2.13 (1.48–3.12) | 0.47 | 0.31 |

- **The stream's task borrows the connection's writer,** and not the reverse. A source can block its thread, which must not stop a connection that other streams use. A record that the socket
  does not accept whole returns to the connection's task, so a slow link behaves as before.
- **It stops while another stream of the session waits.** A stream without a backlog would never join that queue.
- **A receiver defers its bookkeeping** only for at least 128 KiB of nothing but a stream's bytes, while no credit or acknowledgement is due and the session's timer fires
  within 15 ms. Without the minimum, one simulated two-way stampede at 500 Mbit/s took 3.79 s instead of 3.62; the sum over twelve seeds was unchanged.
- **The read threshold mostly relieves the sender here,** since on one machine it pays for the receiver's wake-ups. Between machines the receiver pays.
- **After a chunk that it wrote itself, a task keeps its capacity for one turn of the runtime** if its source is pending. A source that only yields had needed two grants for each chunk.
- **A slow source leaves the write to another thread.** With 150 µs for each 256 KiB, it moves 1.54 GB/s instead of 1.10, and 0.86 before any change. The task must pass its gate before the write:
  in the other order its own thread ran the connection's task, at 0.90 GB/s.

| Three runs, GB/s | Before | After | Control |
|---|---|---|---|
| `stream concurrency=4 transfers=4 bytes=5e8` | 3.82 | 5.15 | 5.08 |
| `source=fresh direction=upload` | 0.89 | 1.35 | 1.82 |
| The same, declared immutable; two series | | 1.56; 1.58 | 1.82; 2.07 |
| Chunks of 16 KiB | 1.00 | 1.05 | |

## The stampede

The shard's samples of 0.5 ms for 1,500 downloads of `stampede-download.toml`, in single runs whose speed varied by a third. The second build also had two changes from "What failed".

| | Before | With three transfers at once | Plain TCP |
|---|---|---|---|
| Last transfer, s | 5.8 | 3.5 | 2.2 |
| The program's source | 1,494 | 1,138 | 959 |
| Writes to TCP; their wake-ups of receivers | 2,431; 1,297 | 2,052; 958 | 2,580; 1,161 |
| Cipher; handshakes | 1,247; 602 | 885; 441 | |
| Sent datagrams, with their wake-ups | 1,623 | 894 | 288 |
| Tercet, tokio, allocator and clock | 4,424 | 2,222 | 568 |
| All | 14,034 | 9,014 | 5,927 |

With eight transfers at once, that build took 5.0 s. Plain TCP with the cipher and the handshakes is 1.22 times plain TCP, so a target of 1.5 leaves 0.55 ms for each transfer.

Two further changes apply only while the CPU is the bottleneck. A write completes its chunk beyond the grant, and only a grant's last write requests an acknowledgement. Above 400 MB/s, four
transfers run at once instead of eight. Their gain is uncertain, as series of 500 downloads of 4 MB from a source that yields before each 128 KiB show:

| Shard, CPU s/GB (AES-GCM on TCP: 0.37) | Before | Write-through | Also whole chunks | Also fewer transfers |
|---|---|---|---|---|
| Three runs | | 0.71 | 0.68 | 0.65 |
| Five runs | 0.77 | 0.77 | 0.68 | 0.66 |
| Four runs | 0.71 | | | 0.70, 0.74 |
| Nine runs | 0.70 | 0.63 | | 0.63, 0.65 |
| The receivers in those nine | 0.90 | 0.76 | | 0.66, 0.69 |

## What failed

- **Bypassing the driver without the threshold** gained nothing in two of three series, as [an earlier attempt](../transport/cost-of-a-byte.md) had found. A second thread then sleeps in `epoll_wait`
  and is woken for every segment.
- **Collecting several chunks before one write** was not built: a source that blocks would hold back chunks that it has already produced.
- **Dialling after 128 KiB instead of 256, and claims of 1 MiB instead of 512 KiB,** gained nothing in the stampede. Counting a source's own yield as the gate's lost a sixth.

## What stands in the way

- **A transfer's fixed cost.** A download of 4 MB sends about twelve batches of datagrams, most of which wake a receiver, and its first 256 to 512 KiB travel in them.
- **Waiting sessions probe once a second,** which keeps the promise to suspect a silent peer. [Liveness](../../../crates/tercet-proto/src/link/liveness.rs) estimates a fifth of a core for 8,192; it was not measured here.
- **Short streams are unchanged,** at 81 µs for 100 KB against 85. Their announcement travels on both paths, since a reply must not depend on the connection.
- **The slowest short upload** takes 120 to 290 ms with 16 or 32 workers on a saturated shard, and 26 ms with 8. Half of the sessions dial that late, and each dial is accepted within a millisecond.
  So the wait precedes the dial; its cause was [the start time of flows](../../bugs/transfer-scheduler/new-node.md).
- **`save`** was not measured reliably: page faults of the virtual machine took 61% of the control's time. Its receiver also faults in read buffers again, which another thread has freed.
