# One session

**Conclusion.** A session is one value with its link and one timer; fewer look-ups simplify it, but save no time.

## Problem

After [session-ownership](session-ownership.md), a session was still an entry in the transport's table and another in the
partition's. Each had its own timer heap, and a queue of keyed events joined them. Every question to the link was a look-up.

## Decisions

| Question | Chosen | Rejected without building it, and why |
|---|---|---|
| Who owns the slab? | The partition. `Session` has its link as a field, and `transport/` is part of `link/`. | A transport that is generic over the session. It keeps a forwarding method for each socket operation, and adds a trait. |
| How does a link report? | `LinkEvent`s without a key, which the session drains before the operation returns | Callbacks. The packet reader borrows the link while a frame's handler writes to it. |
| Timers | One for each session, at the earlier of its link's and its bookkeeping's deadlines. Exports share that heap. | A set of export timers in each session: an idle export usually has a stale timer, so every session would allocate one. The application's timeouts in that heap: none of them may wait for a later step. |
| How are links tested without calls? | On whole endpoints, with two `cfg(test)` hooks that capture events and accept any credential | A second copy of the routing in the tests |
| The initiator of a handshake | Stayed in `Handshakes`, until [a later change](smaller-link.md) | In its session. Jobs and packets name it by ID, so its routing would only move. |
| The bytes of a peer's outgoing calls | Stay in `Calls`; the session charges them to its account | In the session. A call stays charged to its first session when its reference moves, so one session would change another. |

## Look-ups and locks of a lone call

Method: `[patch.crates-io]` replaces `slotmap`, `rustc-hash` and `lock_api` with copies that count each keyed access, hash and
`lock()` by type and `#[track_caller]` location. Two nodes on one thread make 5,000 calls in sequence over loopback, after 100
that are not counted. Searches of ordered maps are not counted. The method reproduces the 71 look-ups and 12 locks that a review
had reported for aea54ba, and shows that the 71 were only those of the two session tables.

| Caller and host | aea54ba | 379c3b9 | One slab (7ea6d36) | One state (9e19ec5) | With other modules' changes (b10a381) |
|---|---|---|---|---|---|
| **Session tables** | **71** | **68** | **20** | **16** | **18** |
| Queue of sessions' bookkeeping | 17 | 17 | 15 | 6 | 6 |
| Budgets of outgoing calls | 12 | 12 | 12 | 12 | 12 |
| Calls and references | 50 | 51 | 51 | 49 | 54 |
| Hash maps | 6 | 2 | 2 | 2 | 2 |
| All look-ups | 156 | 150 | 100 | 85 | 92 |
| **Locks of a partition** | **12** | **12** | **12** | **12** | **9** |

## Cost

Instructions of all endpoints for one operation (callgrind, no sockets, a simulated clock, 64-byte payloads). Each figure is the
difference between a long and a short run of a deterministic program. Both steps were measured on 379c3b9 with no other change.

| | 379c3b9 | One slab | One state |
|---|---|---|---|
| Lone call | 29,210 | 29,075 | 29,587 |
| A call every 25 ms | 30,108 | 30,005 | 30,511 |
| Pipelined call | 9,077 | 8,895 | 9,003 |
| Gift and first call | 93,466 | 93,041 | 94,937 |
| The same with a new session, and 40 s of renewals | 1,511,133 | 1,518,967 | 1,522,676 |

The second step refreshes a session's totals after every update, where two code paths had each refreshed a part. That costs up to
2%, and removes 141 lines.

Heap of an idle session (`--release --test memory`, seven alternating runs on a loaded machine; the limit is 3,072 bytes):

| | Bytes |
|---|---|
| 379c3b9 | 2,978 (2,961–2,996) |
| One session, with the fields that other modules had added meanwhile | 3,012 (3,003–3,038) |
| An index by the prefix of a node ID; a giver's state, deferred gifts and child quotas allocated on demand | 2,858 (2,844–2,872) |

The test measures after 200 ms, when about 40% of the responders still hold their handshake response. An unoptimized
build is slower, and reads about 60 bytes less.

## Wrong guesses

- The aim was 1,000 fewer lines; the result is 286. The two tables and their events were about 450 lines, and one table remains.
  Most of `transport/mod.rs` was routing, which any design needs.
- Removing 48 look-ups saved 135 instructions. A slab look-up costs almost nothing.
- Handling a packet directly let it overtake effects that the application had queued: a reference broke with the peer's `Shutdown`
  instead of its earlier `CallDropped`. The event queue had given that order implicitly. No test and none of 6,000 seeds noticed;
  reading the code did. Queued effects now run before each input.

[One reference](one-reference.md) then merged the tables of calls, references and imports.
