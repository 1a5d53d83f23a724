# Size of the API layer

**Conclusion.** The API layer lost 370 lines of forwarding. The crates that could replace more of it lose features.

The public API, the codec, telemetry and the text forms had grown with `ReplicaSet`, `MessageStream` and the peer metrics.
The aim was to remove 750 lines without losing a feature. About 385 were removed.

**The wrong guess** was that the files repeat one another. `ReplicaSet` already builds on `Reconnecting`, the metrics are derived from
`Statistics`, and the text that two files share is trait signatures.

| Change | Lines |
|---|---|
| An object is its dispatch closure, an observed handler is a chain of combinators, and helpers with one caller are inlined | -182 |
| The serializer's and deserializer's cases are tables, and serde's error type replaces ours | -105 |
| One struct for reconnection, denied networks as text, and smaller changes | About -100 |

The codec's error type was one word, so that results return in registers. Serde's has two, which costs little. These are millions of
instructions under cachegrind, one run each, before and after all changes:

| Work | Before | After |
|---|---|---|
| 200,000 small messages of a local `MessageStream` | 208.4 | 210.4 |
| 50,000 messages with enums, sequences and bytes | 310.3 | 306.2 |
| 20,000 local calls | 459.4 | 460.1 |
| 5,000 local calls that pass a reference and return a new object | 309.4 | 308.3 |

These options were not built, so their savings are estimates:

| Option | Lines | Reason |
|---|---|---|
| `rmp-serde` for the codec | -600 | It [changes values](payload-codec.md). |
| `serde-reflection` for descriptions | -200 | It must construct a whole value, which fails for a struct with a reference or a `NodeId`. |
| Derived setters, getters and text serde | -70 | Three procedural macros for code that is plain to read |

## Imports

The top-level modules of `tercet-proto` and `tercet-grid` have no import cycle. In `tercet`, the handles and the driver form one of about
40 files: a handle locks its partition, and the driver creates the handles in a call's arguments. Breaking it needs a trait object between
the two, with one implementation, so it stays.
