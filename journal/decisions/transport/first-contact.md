# A cheaper first contact

**Conclusion.** Deferring the ephemeral agreement gained less than 2x and was removed; the steps that lose nothing
gained at most 6%.

## Problem

A cold stampede is a queue for the host's CPU. On the fleet, 5,000 workers in one second waited 104 ms at the median and 170 ms
at the p99. A full handshake costs the host two X25519 agreements and a key, about half of its time for a peer. The kernel takes a
quarter, and no other function exceeds 4%. A peer costs three datagrams: the first message, the response with the reply, and an acknowledgement.

The figures below are from a shared virtual machine that other builds kept busy, so the same build varied by 30%.

## Steps that lose nothing

None was worth keeping.

| Step | Result |
|---|---|
| Ephemeral keys for a whole stampede (8,192, not 32) | 136 (134 to 150) against 142 (109 to 151) µs a peer in five runs of `tercet-bench stampede`; by the profile at most 6%. A node cannot know that it will be hot. When all 5,000 clients of one process also filled such a pool, the p99 was 1.2 to 2.0 s. |
| No spare keys | 130 (106 to 154) µs, which is within the noise. The 32 stay for a lone handshake, where a key takes 8 µs; that gain was [measured later](smaller-link.md#structure). |
| A cache of static agreements | Not built. Each pair meets once in a stampede, so it has no hit, and a returning pair has a ticket. |
| The handler before the second agreement | Not built. The reply needs that agreement, and the host's work stays the same, so the queue does too. |
| More threads | Already there. The hot shard has one core. |
| Cheaper hashing | Not built. SHA-256 and BLAKE3 together take 6%. |

## The introduced handshake

It was added in 9852c66, corrected in 1f65711, and then removed, because it did not halve the fleet's cold p99. In eight alternating pairs on two
fleets of 112 machines, that was 48.9 (26.1 to 56.3) ms with it and 58.6 (33.3 to 128) ms without: 1.2 times. It gains only where the shard's core is
slow enough to queue. Otherwise the givers' lateness and the workers set the p99, which the local figures below do not show. It had about 1,400 lines with its tests.

The first sketch used the certificate's MAC as the pre-shared key of a resumed handshake, always. Four things changed.

**The secret is not the MAC.** A first message carries the MAC under node keys alone. A forged `TicketRejected` would make the initiator
repeat it in a full handshake, and a later theft of a node key would then open the introduced session. Exported certificates have it too.

**It derives from the giver's packet ratchet.** That is already erased on schedule, so certificate keys need no rotation. If the host has erased
the epoch, it does a full handshake. The cost is 17 bytes or more and a hash for each gift.

**The first message is unchanged, and the host chooses.** Refusals and version negotiation work as before, and an idle host loses nothing.
The first message gains no secrecy, which the sketch would have given it.

**The rekey also replaces certificate keys.** Otherwise a giver that later stole a node key could forge certificates for as long as the session lasted.

| One-core host, medians and ranges | Full | Introduced |
|---|---|---|
| `tercet-bench stampede`, five runs: host µs a peer | 142 (109 to 151) | 116 (102 to 122) |
| 5,000 peers in 0.6 s, three runs: p99, ms | 98 (77 to 208) | 3.7 (3.3 to 12.5) |
| The same: host µs a peer until the last reply | 140 (135 to 142) | 109 (106 to 109) |
| The same: in the next 3.5 s | 24 (21 to 31) | 94 (85 to 103) |
| An earlier set of three: p99, ms | 49 (47 to 100) | 3.7 (3.1 to 23) |

It moves 31 µs out of the stampede and pays 70 µs later, since a rekey takes four more datagrams. That is why only a host with a queue defers,
and none while rekeys are due. Overload that lasts beyond `rekey_delay` still costs more than with full handshakes; it was not measured.
An initiator that asks for the deferral, to save a wide job one agreement for each shard, was not built.

The simulator reaches 94 introduced sessions in 3,000 seeds. With the host's condition removed it reached 6,686 in 6,000 seeds, without a
failure. [The review](review-of-the-introduced-handshake.md) found two missing time limits.

## Heuristics of the handshake

Each was switched off alone. The load was 5,000 first messages at once, in three runs; the rows about retries also had the certificates' expected delay off.
Five client cores limit that load, so it shows only large effects.

| Heuristic | Without it | Decision |
|---|---|---|
| 32 retry packets a handshake, from a queue of 16,384 | Residents' p99 3.9 (2.1 to 4.8) against 3.2 (2.2 to 3.9) ms | Removed: the expected delay now prevents most retries |
| Dials wait 1 s after a retry in a datagram, and not at all after one on a connection | p99 485 (431 to 529) against 405 (387 to 476) ms, within the noise | Both wait the fallback delay |
| A retry's delay is at most 2 s | A full queue gives 1.7 s, and the initiator has its own limit | Removed |
| No backoff after the first failed dial | No test failed | Removed; the backoff starts at 25 ms |
| Backoff limited to a 16th of the lease | No test failed | Removed |
| A client of one host computes no spare keys | No test failed, but [a benchmark did](../../measurements/cost-of-version-4.md#spare-keys) | Removed, then restored with a test |
| Retries for queued handshakes | No effect on this load | Kept with a test: only they stop the dials of a stampede through a URI, which [once collapsed](stampede-collapse.md) a fleet |
| The expected delay slows retransmissions | p99 523 (465 to 534) against 421 (391 to 557) ms | Kept, with a new test |
| Addresses that needed a connection are dialled at once; so are all, on a node that never received a datagram | 250 ms more for each session | Kept, with a new test |
| At most 1,024 messages wait for continuations | Their memory has no bound | Kept, with a new test |
| The address race, a datagram before each redial, the repeated mismatch, known forgeries, four messages a node, inline resumption, no retry within the expected delay | A test fails for each | Kept |

## A response with a false source

A session keeps the candidate address from which its response came, and nothing authenticates that source. In one simulator seed, the
original response was lost, and a copy had the initiator's own address, which was also among the host's. The session's lease then expired.
Preferring any other candidate to the node's own address left the same effect for a third, unreachable candidate.

A session with several candidates now keeps them until its first pong. When a ping gets no answer, it pings each with a token of its own, and moves
to the one whose token returns. Trying one address after another with a single token was rejected, because a late pong would confirm the wrong one.
A further seed blocked UDP before the first pong, so a failed dial now also moves to the next candidate.
