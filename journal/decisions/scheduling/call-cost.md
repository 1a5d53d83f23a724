# The cost of a small call

**Conclusion.** The profile of a small call is flat, so gains come from many small changes.

## Problem

At the [baseline](../../measurements/baseline.md), a pipelined call cost the host 1.2 to 1.9 µs against a floor of 0.2 µs, and a fan-in call 11 µs
against 6 to 8 µs. The pipelined profile was flat: no function had more than 5% of the time in user space, and the largest
items were the allocator (7%) and `memmove` (7%). In fan-in, the kernel had half of the time, and the rest was spread over
the first access to each structure of a session.

## Changes

Each row compares a change with its parent: median and range of 12 or 18 alternating runs. The machine alternates between
a fast and a slow state, so ranges overlap and the minimum is the steadiest figure.

| Change | Scenario | Before | After | Kept |
|---|---|---|---|---|
| Box a message's references and streams, and skip disabled spans (a6030bf) | pipelined, µs | 1.32 (1.18–1.88) | 1.07 (0.98–1.58) | Yes |
| Reuse the deques of idle queues (66df1c0) | pipelined, µs | 1.07 (0.98–1.58) | 1.01 (0.95–1.57) | Yes |
| `sendmmsg`, no unused control messages, padded receive slots (e9d751f) | fan-in, µs | 9.53 (8.38–11.1) | 8.26 (7.31–13.1) | Yes |
| Register the UDP socket only for reading (9af35ef) | fan-in, µs | 8.26 (7.31–13.1) | 8.42 (7.16–13.0) | Yes |
| The same | latency p50, µs | 127 (116–159) | 136 (118–153) | |
| Session bookkeeping once a batch (9ce69a7) | pipelined, one peer, µs | 2.11 (1.89–2.77) | 1.93 (1.74–2.96) | Yes |
| Prefetch the session, peer, keys and queue of a batch | fan-in, µs | 8.16 (6.91–11.2) | 7.79 (7.16–9.39) | No |
| Fewer peer look-ups, more inlining | pipelined, µs | 0.97 (0.89–1.17) | 0.95 (0.87–1.42) | No |
| Send only whole 256 KiB chunks, into smaller read buffers | upload, GB/s | 1.97 (1.76–2.18) | 1.92 (1.32–2.08) | No |

## Wrong guesses

- `strace` showed a useless `EPOLLOUT` after every datagram, one of the host's four system calls for a lone call. Removing
  it changed nothing measurable on loopback, where the event is ready before the process sleeps. It stays because a
  network card completes a send later, so the event should then wake a sleeping process; that was not measured. It
  restricts the crate to Unix. The 1 ms retry of a full send buffer was exercised on a rate-limited link (1,466 refused
  sends, no failed call).
- Prefetching was expected to remove about 2 µs of cache misses. The gain was within the noise, and it needed `unsafe`.
  The AES key schedules, a large part of a session's state, are behind a pointer that aws-lc-rs does not expose.
- Instruction counts from callgrind were meant to replace noisy timings. The host runs so slowly under it that peers
  retransmit, and totals moved by more than the changes did. The counts of single functions were still useful.

## What remains

A pipelined call has no hot spot left. Reaching 3x tarpc would take a second path that skips the queue, the event and the
quota for a call that can run at once, which duplicates the ordering rules. That was not built, and neither was io_uring,
which saved about 6%, within the noise, in a raw echo server.

## Second attempt

Medians of seven or nine alternating runs.

| Variant | Scenario | Before | After | Kept |
|---|---|---|---|---|
| Reuse the request's buffer for the reply | pipelined, µs | 0.78 | 0.80 | No |
| TCP instead of datagrams | pipelined, µs | 0.78 | 0.90 | No |
| 8,952-byte datagrams | pipelined, µs | 0.78 | 0.65 | As a setting: it needs jumbo frames |
| AES-128 instead of AES-256 (7f708ed) | upload, GB/s | 3.63 | 3.70 | Yes; noise on this CPU |
| Read buffers shared between connections | upload, GB/s | 4.04 | 4.30 | No: noise |
| An 8 MiB window; turns of 2 MiB | upload, GB/s | 4.04 | 4.10 | No |
| `TCP_NOTSENT_LOWAT` of 64 instead of 128 KiB (3df173a) | upload, GB/s | 3.69 | 5.08 | Yes |

The last change seemed to reach the floor. But the option speeds up the floor and the peers too, so they now have it, and
uploads are at 79%. No source line has more than 3% of a pipelined call.

## Third attempt

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| Send small writes from one reused buffer (43b9648) | Allocations of a lone reply's packet | 2 | 0 | Yes; not timed alone |
| Prefetch a batch's sessions in two passes (ed00128) | fan-in, µs, 5 runs | 17.1 (15.7–17.6) | 13.1 (11.9–15.0) | Yes |
| Probe for jumbo datagrams (85f62a5) | 16 KiB echo, µs, 5 runs | 42.2 (41.3–42.6) | 29.0 (28.2–30.3) | Yes |
| The same | pipelined, µs, 7 runs | 1.06 (1.04–1.10) | 0.98 (0.95–1.09) | |
| Fewer look-ups and prologues (1efce3c) | Instructions of both sides | 12,883 | 12,625 | Yes |
| No moves of partial records; acknowledgements with credits (7778d48) | Share of an upload in copy, AES and comparison | 61% | 66% | Yes; the floor has 77% |
| One read for each record | Other kernel time of an upload | 26% | 31% | No |
| Turns of 2 MiB for a reading connection | The same | 28% | 28% | No |
| A fixed 4 MiB receive buffer | The same | 28% | 23% | No: it needs a raised `rmem_max` |
| `ring` or `graviola` for AES-GCM | 1,370 bytes, ns | 323 | 380, 344 | No |

Prefetching had failed before because the sessions were then in the L3 cache. It pays while other guests use that cache. On a
machine where fan-in took 8.5 µs it again gained nothing, and neither did the upload and 16 KiB changes show there.

Instruction counts became repeatable with both nodes on one thread. The largest item of a call, LEB128 decoding, is 3.4%. Starting
a queue's calls in batches would save an estimated tenth, and would need a way to take back a call that has started.

The rest of the upload gap is partly loopback's. A receiver that serves four connections in turn keeps a smaller window than
the floor, which drains one at a time, so its acknowledgements run the sender's transmit path: 7% of its time against 1%.
