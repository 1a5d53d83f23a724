# One record for a reference

**Conclusion.** A reference is one record with its calls and import; queued releases had nearly doubled the memory of
hosted objects.

## Problem

After [one session](one-session.md), the RPC layer had 11,336 lines. A held reference was an entry in three tables: its state in `References`,
its calls in `Calls`, and its import in a session. Each operation looked them up separately and passed the tables down as parameters.
The host's side was four types behind a facade that forwarded to them. A hosted object with its reference took 917 bytes, against 533 at aea54ba.

## Steps

Instructions are those of three endpoints in one thread (cachegrind, no sockets, a simulated clock, 64-byte payloads): the difference between
1,200 and 200 operations of a deterministic program. Rows after the second include other modules' changes.

| Step | Lines | Lone call | 16 pipelined calls | Gift and first call |
|---|---|---|---|---|
| c4c4bc4 | 11,336 | 30,800 | 168,702 | 96,892 |
| `Reference` owns its calls and its import, and a session maps numbers to IDs | 10,659 | 30,363 | 166,142 | 95,522 |
| One `Exports` type; the last holder of an `Arc` confirms a revocation, instead of a table of counts | 10,432 | | | |
| No wrappers around exports and sessions; cold fields are allocated on demand | 10,276 | 30,992 | 169,894 | 96,961 |
| No forwarders from `Endpoint` to `Partition`; no `Reply` type; errors are always tracked | 10,099 | 31,062 | 168,478 | 96,855 |
| An ordinary ID for the loopback session; the node's key is kept once; smaller merges | 9,928 | 31,200 | 168,942 | 96,986 |

The first step left every outcome count of 1,500 simulator seeds identical, and the last those of 3,000. The others reorder some effects.

The price is weaker encapsulation: the fields of `Tables`, `Reference` and `Export` are visible in the whole layer, where accessors had guarded some.

## Memory

`tercet-bench memory`, resident bytes for each of a million objects with its remote reference:

| | Bytes |
|---|---|
| After the first step | 938 (one run) |
| Each new export of the loopback session first performs one queued release | 610 and 612 |
| An export of 224 bytes instead of 280, two size classes lower | 516 (three equal runs) |

A step releases only 64 exports, so that one peer's burst does not delay others. A handler that returned 1,000 new objects released their local
references faster than that, so most objects kept a second export. Remote sessions already released one export for each new one.

## Rejected

| Removal | Result |
|---|---|
| All `#[inline]` attributes | 6% to 9% more instructions. About 45 were removed, for at most 0.4%. |
| `MAX_UNCHARGED_BYTES` | 0.5% to 1.7% more instructions, and an update of shared counters for each call |
| The message enums, for boxed closures | Not built: each message would allocate, and a message to an ended session needs an answer that depends on its kind. |
| The second reference of a promise's fallback, for a stored descriptor | Not built: a hosted fallback needs an import to receive its `Confirm`. |

## Wrong guess

The layer was expected to have near-duplicate paths and idle mechanisms. It had almost none: the savings are parameters, accessors and
forwarders, and no protocol mechanism was removed. Its constants fell only from 79 to 72, and its durations from 13 to 12. Most
of those are costs or policies, which follow from no base value.
