# The layers of `rpc`

**Conclusion.** `impl Tables` is in one file instead of 12, and the import cycle of 77 files has become four cycles of 2 to 5 files, each a type and its own
submodules. That costs 23 files and 2% more lines. Traces and instruction counts are unchanged.

| `tercet-proto/src/rpc`, without `tests/` | Before (0cace30c) | After (c7ae71bd) |
|---|---|---|
| Files with `impl Tables` | 12 | 1 |
| Files | 112 | 135 |
| Lines | 18,323 | 18,684 |
| Files in import cycles | 77, in one | 14, in four |

A script counted the cycles. It follows re-exports to the file that defines each name, and sees no method calls. The review's figure of 21 is of 746687a,
by another count.

**What moved.**

- A method that changes one table and queues its effects is now that table's: `Calls::break_promise`, `Restorations::open`, `Outbox::discard_offer`. `Issuers` became a type.
- The other methods of `Tables` are functions in `holder/operations`, one module for each job. They still take all of `Tables`: most of them reach four to
  nine of its fields, directly or through their callees.
- Most of the cycle came from small types that lived beside the code of a high layer, such as `Fork`, `Phase`, `NumberSet` and `lock`. They have their own files.

**Options that lost.** Passing each table separately would give most functions five to nine more parameters. A view that borrows those fields, as quinn's `SendStream` does,
was not built: it would be rebuilt at each call between two jobs.

**What it costs.** Some fields of the holder's records, such as those of `Revoker`, are now visible in all of `holder`, and `Parent`'s in all of `rpc`.

**What remains.** `node` and `inheritance`; `partition` with `giving`, `routing` and `restoration`; `export` with two submodules; `exports` with four. The methods of `Export`,
`Exports`, `Partition` and `Endpoint` are still spread over their own directories.

**Equivalence.** The traces of 2,000 protocol seeds, 300 with concurrent streams and 60 of `restarts` are equal byte for byte. The instruction counts differ from the stored
ones by +0.1% (call), -0.1% (handoff), 0.0% (first contact) and -0.3% (stream). A script made the change, and it joined one statement to the comment above it. That
compiled; a unit test caught it, and a comparison of all comments found no other.
