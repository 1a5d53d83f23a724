# A smaller link and handshake

**Conclusion.** A session owns its handshake, and an idle link takes 640 bytes; spare keys earn their place.

## Problem

`link/` and `handshake/` had 7,603 lines. [Switching mechanisms off](link-heuristics.md) had found little to remove, so this
pass looked for structure: layers that forward, and state that is kept twice. An idle session had also grown by 12%, and a
resumed contact cost its host four times the floor.

## Structure

| Change | Lines of the core | Commit |
|---|---|---|
| `PathSet`, `PathController`, `PacketReader` and `DatagramWriter` had no invariants, and became methods of `Link`. The fallback to TCP is in one file instead of three. | −156 | b708285 |
| A session owns its `Initiator`, which uses the session's timer and the pool. A table, a timer heap, a second list of dials and nine of eleven actions went, as did the types between a job and its `Agreement`. | −483 | 9d957d0 |
| One ordered set of ready streams, one map of out-of-order segments, and fewer forwarding methods | −76 | 0a15c4d |
| `hashlink` for handshakes that expire, and derived defaults | −86 | 3480f9a |
| The links' `Context` is part of `Transport`, and some fields lost their getters. A link can now reach the partition's indexes. | −117 | 3d9d2f9 |
| All of these, and smaller changes | **−946** | |

A host's instructions (callgrind, medians and ranges of three runs) changed by under 1% in the two steps that were counted:

| Thousands of instructions | Before 0a15c4d | After | Before 3d9d2f9 | After |
|---|---|---|---|---|
| Lone call | 21.3 (21.1–21.4) | 21.3 (21.2–21.4) | 21.3 (21.1–21.3) | 21.4 (21.2–21.4) |
| Streams of 30 KB each way | 518 (514–518) | 518 (516–519) | 511 (508–511) | 512 (509–513) |

[One session](one-session.md) had rejected the second change, expecting that the routing would only move. The partition
already found sessions by ID, so that routing was a duplicate.

**The second change had a defect.** A link no longer stored its first message's fingerprint, but recomputed it from the session ID
in the parameters, which nothing compared with the header's. An authorized peer could leave one entry behind with each handshake.
An independent check found it by reading; no test or seed had. Such a message is now dropped.

| Not done | Why |
|---|---|
| No spare ephemeral keys: removed in 94f2cdb, restored in 2994e75 | It saves about 110 lines, and no benchmark of `tercet-bench` leaves the 50 ms of silence that a refill needs. But in three runs of `peak-short`, a worker's part of a job was 4.4% longer with one reference, 3.7% with 2 to 6, and 1.0% with 18 to 32. |
| One address of a host after another, each with a new ping token | A single lost ping would send a healthy session through all dead addresses |

## An idle session

A counting allocator listed a host's live blocks by size, with 10,000 sessions. Resident memory follows mimalloc's size classes,
which are 128 bytes apart at this size, so a smaller type gains nothing until it reaches the next class.

| Bytes a session | Before | After | How |
|---|---|---|---|
| `Link` | 768 | 640 | What only streams, losses, dials or an unconfirmed handshake need is allocated on demand |
| `SessionInfo` | 144 | 128 | The lease was also in the link |
| Index of NAT mappings | 110 | 75 | By the prefix of the node ID |
| The whole heap, one run | 3,063 | 2,799 | Also a smaller `Session` and `Export` |

`tercet-bench memory` went from 4,139 (4,137–4,281) to 3,488 (3,448–3,636) bytes in three alternating runs on an overloaded machine.
[release-0-2](../../measurements/release-0-2.md#one-host) has the figure of a separate measurement. Tables, with their spare capacity, take 566 bytes of the heap.

## A contact

The profile of a host that serves `tercet-bench resumed` was flat (one run): the kernel 42%, SHA-256 and HKDF 9%, searches of
ordered maps 4%, copies 3%, BLAKE3 3%, and erasing the stack 1%. In `stampede`, X25519 was 49%, the kernel 19%, and SHA-256 3%.

HKDF was most of a resumed handshake's SHA-256, so that mode now expands its keys with keyed BLAKE3, the protocol's
other pseudorandom function. The full handshake is unchanged Noise. The index of live sessions compares integers instead of calling `memcmp`.

| Host's cost of a contact, three alternating runs | Before | After |
|---|---|---|
| BLAKE3 alone: resumed, thousands of instructions | 377 (376–379) | 230 (229–231) |
| BLAKE3 alone: resumed, µs | 95 (78–102) | 64 (57–74) |
| c4c4bc4 against 3d9d2f9, with the changes of all modules: resumed, µs | 106 (90–126) | 64 (63–77) |
| The same: new peer, µs | 148 (106–197) | 108 (106–111) |

These overstate the gain. Valgrind has no SHA extensions, and the machine's load average was over 60, so that one build varied by 2x.
By the profile, BLAKE3 saves about 5% on a CPU with those extensions. Nothing here makes a full handshake measurably cheaper.

## Open

- The aims were 1,000 fewer lines, 3,072 bytes and 50 µs. All three are missed.
- `link-recovery` took 2 and 4 s at 2,000 calls a second each way, and 15.5 s at 5,000 (one run), on that machine. The earlier commit was not run beside it.
- The resumed key schedule has had no independent review.
