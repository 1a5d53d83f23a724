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
- **A receiver defers its bookkeeping** only for packets that hold nothing but a stream's bytes, while no credit or acknowledgement is due and the session's timer fires within 15 ms.
- **The read threshold mostly relieves the sender here,** since on one machine it pays for the receiver's wake-ups. Between machines the receiver pays.
- **A pending source of large chunks keeps its capacity for one turn of the runtime.** A source that only yields had needed two grants for each chunk.

## What failed

- **Bypassing the driver without the threshold** gained nothing in two of three series, as [an earlier attempt](../transport/cost-of-a-byte.md) had found. A second thread then sleeps in `epoll_wait`
  and is woken for every segment.
- **Collecting several chunks before one write** was not built: a source that blocks would hold back chunks that it has already produced.
