# The driver's service order

**Conclusion.** One fixed order of work replaces the driver's time slices and weights.

## Problem

The driver shared its thread through a time slice that grew with replies, a weight for handshakes, a count of full batches,
permits for connections, and a timed offload of sends. When 5,000 new peers each downloaded 1 MiB, their first results still
took 140 times as long as without downloads.

## Bulk data

An iteration now serves input, calls, output and handshakes, each within a bound. Bulk work waits at gates that admit 256 KiB
between two polls of the sockets.

| First result, 5,000 peers in 1 s, one core | p99, ms | Runs |
|---|---|---|
| Before, without downloads | 2.6 (2.6–2.7) | 3 |
| Before, with downloads | 363 (296–526) | 3 |
| Only connections gated, on the old and the new transport | 491, 875; 909, 1,840 | 2; 2 |
| Sources, their first reads and accepts gated too; gates wait for handshakes | 3.6 (3.5–3.9) | 3 |
| The same, without downloads | 2.6 (2.6–2.9) | 3 |

The wrong guess was that connections do the bulk work. The profile had page faults, copies and datagram sends: each new stream
read ahead and sent its initial credit at once. The last download ends at the same time as before, 4.2 against 4.4 s, but the
median one later, 4.0 against 2.6 s, because all of them now progress together.

Accepts first shared the connections' gate. That admitted five for each round of all busy connections, and dials timed out.

## Handshakes

The shared job queue, its polling thread and the offload of sends are gone. Threads of the blocking pool take jobs from the
endpoint themselves. Median time of a new worker's job, in ms; median of three runs:

| References | 6 | 12 | 30 | 240 |
|---|---|---|---|---|
| Before, in another set of runs | | | 4.4 | 16.2 |
| Batches of four; a full one starts a thread | 2.15 | 2.86 | 4.27 | 16.9 |
| Batches of eight, sent in pairs (kept) | 1.95 | 2.47 | 4.36 | 18.2 |

With 240 references, the three cores of the hosts were the limit, so that column says little about the worker. Sending first
messages from the pool's threads showed no gain there.

A busy driver at first ran one handshake for each iteration, and on a fleet a stampede then took 5.7 s. Downloads were the wrong
guess: 4,000 new peers beside 300 residents that saturate the host had a p99 of 5.1 s (4.5–6.0) without any, and 5.9 s with
100 KiB each. Four handshakes for each busy iteration, and more reads after them, give 1.0 s (0.9–1.1) and 1.2 s (1.2–1.4).

## The sparse call

A trace of the peak workload shows three system calls of the library for a burst on each side: a send, `epoll_wait` and
`recvmmsg`. That is the floor for epoll. Of a worker's time, 45% is in the kernel, mostly in sleeping and waking, and the rest is
a flat profile of cold code in which no function of the library reaches 1%. A call every 20 ms cost both sides 570 to 760 µs,
and a plain UDP echo on tokio 450 µs; with warm caches the call costs about 20.

| Idea | Result |
|---|---|
| Receive into 4 slots and not 32 while the socket is quiet | Client 521 against 519 µs, host 352 against 340; dropped |
| Rearm the timer whenever it would fire over 1 ms early | Kept; not measured alone |

Timers cause a tenth of the wake-ups, and three in four of those send nothing. Tokio's timer wheel wakes twice for a deadline
that is over 64 ms away.
