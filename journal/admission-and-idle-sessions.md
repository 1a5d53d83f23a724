# Admission and idle sessions

All figures are from `tercet-bench` with a one-core host, on the development machine while other builds were running.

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
