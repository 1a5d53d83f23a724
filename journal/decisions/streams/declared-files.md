# A program declares a stream's length, range and immutability

**Conclusion.** `with_length` and `FileOptions` replace what the library inferred from a file's age. A declared length is enforced at both
ends, and travels in a frame of its own just before the message.

## The length

- **An ordinary file declares none.** Its stream includes appends, which 0.3 promises, so its initial length stays a hint for the scheduler.
- **The last chunk waits for the source's end.** Otherwise a receiver that reads `length` bytes and stops, as an HTTP gateway does, would miss
  a source that goes on, or a range whose second read fails. It also lets the last bytes and `End` share a packet.
- **A peer that breaks its declaration violates the protocol**, so a receiver needs no check of its own.

| Where the length travels | Why not, or why |
|---|---|
| In `Blocked`, which already has a hint | It arrives after the message, and a short stream sends none |
| In the payload's extension value | 0.3 would fail to decode it, and the payload is encoded before the peer's features are known |
| Appended to `Call` and `Reply` | A byte and a vector in every call without streams |
| **`Lengths`, before the message** | Calls without streams pay one test. The receiver keeps one such frame, of at most 4,096 entries, until the channels open. |

## Immutable files

Opening such a file late is not enough: the sender polls every new stream for its initial credit, so all would open at once. Instead, a stream keeps its
descriptor only while half of the [budget](disk-and-descriptors.md) is free, and otherwise opens the file for each read. It never waits for another
stream's receiver, and a node with few streams pays nothing. A different inode at the path fails the stream, so a false declaration cannot mix two files.

The declaration covers only the selected range, so it checks no times: a file whose other ranges are still being written can be served.
