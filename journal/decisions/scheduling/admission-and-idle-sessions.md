# Admission and idle sessions

**Conclusion.** Established peers are served before a stampede's handshakes.

All figures are for a one-core host, on the development machine while other builds were running.

## Residents during a stampede at one instant

`tercet-bench pressure --variants instant`: 5,000 first messages arrive at once while 50 resident peers keep calling.
The driver already served established sessions between two handshakes, yet the residents' p99 was about 70 ms. Their
packets were waiting in the socket: each first message ahead of them cost about 12 us, most of it the `sendmsg` of its
retry packet, and a handshake ran after every 32. A smaller socket buffer made it better (22 ms), which gave it away.

The endpoint now starts no handshake while a burst is still arriving, and releases 32 retry packets a handshake.

| Three alternating runs | Resident p99, ms | Stampede p99, ms |
|---|---|---|
| Before | 55, 100, 45 | 937, 729, 690 |
| After | 18, 6.8, 8.9 | 997, 753, 665 |

The two parts were not measured separately.

## Residents beside 5,000 downloads

`scripts/run-experiment.sh stampede-download`: each recipient also downloads from the shard, through 256 connections.
The runtime gave the driver one turn, of 32 datagrams and one handshake, for each round of 256 connection tasks.
Two changes were tried: a driver with a backlog keeps running for as long as the other tasks just did, and a semaphore
limits how many busy connections run in a round. These are single runs.

| Variant | Download | Failed handoffs | Resident p99, ms | Stampede p99, s | Download p99, s | Shard MiB |
|---|---|---|---|---|---|---|
| Handshakes get half of the time once they are 5 s old | 1 MiB | 0 | 3,178 | 5.6 | 2.8 | 420 |
| Equal time | 1 MiB | 0 | 44 | 6.3 | 0.16 | 59 |
| Equal time | 4 MiB | 2,591 | 2,195 | | | 316 |
| Equal time, 16 connections a round | 1 MiB | 1,439 | 729 | | | 50 |
| Equal time, 16 connections a round | 4 MiB | 2,318 | 7,733 | | | 614 |
| Equal time, 2 connections a round (chosen) | 1 MiB | 0 | 6.3 | 4.5 | 5.5 | 553 |
| Equal time, 2 connections a round (chosen) | 4 MiB | 0 | 14 | 6.0 | 41 | 1,055 |

Equal time alone looked best until the downloads were larger. The chosen variant admits every recipient early, so all
5,000 streams are open at once and take turns in the pool. That costs memory, and about 40% more time until the last
1 MiB download ends.

## Memory of an idle session

`tercet-bench memory --variants session`: the host's resident growth over 10,000 sessions with one reference each. It
includes the cache of pre-shared keys and the receive buffers. Huge pages make it move in steps of 210 bytes.

| Change | Bytes a session |
|---|---|
| First version | 4,784 |
| Drop the two expanded AES keys and the empty chunk list when idle; give `Option<Time>` a niche | 3,150 |
| Store the node ID once; free the list of pending acknowledgements (about 80 bytes by `size_of`) | 3,154: below the step |
| The same build without huge pages (`MIMALLOC_ALLOW_THP=0`) | 2,903 |

## What a new peer costs

In a profile of the paced stampede, X25519 took two thirds of the host's user time: two agreements and one key
generation. No function of the RPC or transport layers exceeded 1%. Two ways to lower it were considered and not built:

- Ephemeral keys generated ahead would move about 7% of the work out of the stampede, not remove it, and would cost each
  of 6,430 processes the time and memory for a pool that almost none needs.
- Deferring the ephemeral agreement until after the first result would save a quarter, but that is a new handshake.

## Rare collections on demand

An idle session had empty maps and queues for streams and other rare state. Allocating them on first use (148939d) left the
benchmark at 3,147 resident bytes a session, which looked like no gain. That figure is exactly 30 MiB over 10,000 sessions: the
allocator's huge pages round it. Without them it is 2,765.
