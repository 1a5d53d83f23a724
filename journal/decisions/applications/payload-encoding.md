# References and streams inside serde values

**Conclusion.** References and streams are indexes into tables beside the payload.

## Problem

References and streams can be anywhere in a user's type, but the endpoint must redeem them when the message arrives,
without knowing that type. The payload comes from a peer, so decoding must not overflow the stack or trust a length.

These options were compared by reading the libraries' source and by tests, not by timing.

| Question | Chosen | Rejected |
|---|---|---|
| How serde reaches the message's tables | A thread-local table, and a MessagePack extension value with an index. It works through `flatten` and `untagged`. | `DeserializeSeed`, which derived implementations do not pass on. |
| Nesting limit | One pass over the markers before decoding, which also checks every length prefix. | The depth limit of `rmp-serde`: `deserialize_enum` does not count toward it, so a recursive enum is unbounded. |
| Naming the failing argument | A second decoding with `serde_path_to_error`, only after a failure. | Tracking the path for every call, which allocates for each field. |
| Whether a result can be pipelined | An inherent constant that shadows a trait's default. | Matching type names in the macro, which fails for aliases. |

## Pipelined calls and `Err`

Pipelined calls go to the first reference of a reply. With `Result<ARef, BRef>`, an `Err` would have sent them to the
wrong object. The first fix put a broken reference at index 0 of such replies, which cost a table entry. Now the driver
calls `fail_pipeline` instead.
