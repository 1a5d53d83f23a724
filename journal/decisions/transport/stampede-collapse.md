# A stampede that fell back to TCP

**Conclusion.** A fallback to TCP overloads a busy host; certificates carry its expected delay.

## Problem

The first stampede on 200 virtual machines (commit 1cfaf3b; 5,000 workers in 1 s, the shard pinned to one core of a
two-core machine) had a p99 of 1,475 ms. Plain UDP on the same schedule had 27 ms. A second run, with `perf` on the
shard's machine and 25% of its time stolen by the hypervisor, collapsed: p50 6 s, 271 handoffs timed out, and the
residents' p99 was 1.7 s.

The kernel's counters showed why. In 3.5 s that machine accepted 8,969 TCP connections, received 66,402 datagrams (13 for
each worker) and dropped 11,342 more. The shard process got 0.15 s of CPU in the first 1.5 s; the network stack and the
tunnel between the machines took most of the rest.

An initiator that heard nothing for 250 ms concluded that UDP might be blocked, and also dialled. The host's retry packet
postpones that dial, but only once the host has read the first message. When the backlog in the socket passed 250 ms,
every new worker dialled, the connections slowed the host further, and the backlog grew.

## Reproduction

Thirteen machines with 5,100 workers did not collapse by themselves: no connection was opened, and the p99 was 1,180 ms.
So the first guess, that both slow runs had one cause, was wrong. The first was a shard out of CPU (see below); only the
second was the feedback. Pausing the shard for 0.8 s, 0.1 s into the stampede, starts the dials every time:

```sh
--set "fault=[{ at_s = 2.1, kind = 'pause', target = 'hot', length_s = 0.8 }]"
```

## Options

| Variant, with the pause | Connections accepted | p99, ms | Shard memory, MiB |
|---|---|---|---|
| Before | 4,944, 4,789, 4,741 | 3,637, 3,375, 3,244 | 35 |
| Handshakes dial after 2.5 s, not 0.25 s | 55 | 2,458 | 18 |
| Also sessions dial after 3 s, not 0.4 s | 6, 6 | 2,392, 2,621 | 18 |
| Chosen (13d3797): a backlog estimate in the certificate; sessions dial after 1.5 s | 7, 7, 51 | 2,130, 2,064, 2,458 | 18 |

The handshake's dial accounts for nearly all of it. But a longer constant would make every first call on a network that
blocks UDP take 2.5 s. The giver is the only party that knows a stampede is under way before the host says so, since it is
causing it. It now writes its estimate of the host's backlog, from its own rate of gifts, into each certificate, and the
recipient postpones its dial and slows its retransmissions accordingly. An ordinary handoff still falls back after 250 ms.

No handoff failed in any of these runs, so the reproduction shows the dials and their cost, not the timeouts of the
original collapse. The last row's build also has the other changes of the ten minutes between the two commits.

Without the pause, longer delays gave a p99 of 1,081 ms (handshake), 811 ms (both) and 770 ms (both, and a first
retransmission after 1 s), against 1,180 ms. Those are single runs and within the noise described next.

## What remains: one core

In a profile of the shard's core, the process used about 240 us for each new peer, its residents included: 65 us of
X25519, 80 us in the kernel and 22 us in the C library. The virtual network device and the tunnel used 45 us more on that
core. 5,000 peers a second therefore need all of it, and the result follows the hypervisor. Three consecutive runs with
the shard pinned to one core of an eight-core machine:

| Time stolen from the machine | p50, ms | p99, ms |
|---|---|---|
| 16% | 713 | 991 |
| 13% | 145 | 205 |
| 1% | 16 | 51 |

The launcher's sampler made the collapse worse: with 4,097 connections to attribute ten times a second, it took 8% of that
machine. It now limits itself to 1%.

Stolen time is not the whole explanation. The final runs on 100 machines (048e0dd) had only 1 to 3% stolen, and a p99 of
639, 426 and 418 ms. That machine's processor may have been slower, or its tunnel dearer with 70 peers than with 10;
neither was measured. No run after the fix collapsed or lost a handoff.

## A shard that has fallen behind

Counting packets by kind showed that retries were 40% of such a shard's sends, and each wakes a process. Omitting all of
them had failed, because recipients then dial. The host now omits one only if the certificate's backlog covers the wait
(4275fd7). With 5,000 recipients in 500 ms, the p99 went from 967 and 705 ms to 664 and 688 ms; the copies of first messages doubled.
Using their tag as the fingerprint (4548068) saves about 2% more.

Not built: computing the static agreements of all known workers at start. It would take about 13% of a stampede out of the
measurement, at a cost for each of 2.4 million pairs.

## The wave of releases

On a slow machine, the residents' p99 in `stampede-large` was 1,376 and 1,475 ms, but only 49 and 111 ms during the stampede.
With the releases moved past the end of the run, it was 37 and 35 ms. A release costs an acknowledgement that wakes its worker,
and 19,800 of them in a second overflow the shard's socket. Admission control cannot help, since those sessions are established.
Not built: a deferred acknowledgement and a long retransmission timer for a packet that carries only releases.
