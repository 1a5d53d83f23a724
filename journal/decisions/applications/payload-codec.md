# A payload codec of our own

**Conclusion.** `rmp-serde` changed some values, so the codec is our own.

## Problem

With `rmp-serde`, `Some(None)` and `Some(())` arrived as `None`. An `IpAddr` inside `flatten`, `tag` or `untagged` was
refused, and so was a stream in the second variant of an untagged enum. A `Vec<u8>` took up to two bytes for each element.

Those three attributes make serde buffer the value first. The buffer always claims to be human-readable, cannot read `bin`
as a sequence, and is decoded once for each variant.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| `Some` around nil | An extension with the count. Every other `Some(x)` stays `x`, so a field can still become optional. | Refusing the value at the sender |
| `Vec<u8>` | An extension that decodes as a sequence. `Value` and Python still see a list. | `bin` (`BytesMode` of `rmp-serde`), which by serde's source fails inside `flatten` |
| Compact or readable forms | Readable everywhere | Compact outside the buffer: the sender cannot know where the receiver buffers |
| A stream that is decoded twice | The table keeps the receiver, and lends it to one handle at a time | A trial pass with dummy streams, which doubles the decoding |

The decoder counts its own depth, so the separate validation pass is gone. It also counts options and newtypes, through
which `struct List(Option<Box<List>>)` recurses without consuming input.

## Measurements

One call with 4 MiB over loopback, host and caller on one thread each, on a shared machine. Each figure is the median of
three or five runs, in ms. The `Bytes` is one buffer that is sent repeatedly.

| Step | `Vec<u8>` | `Bytes` |
|---|---|---|
| `rmp-serde` | 68 (66 to 68) | 5.1 (4.6 to 5.6) |
| The extension; serde pushes each element | 21 (18 to 23) | 9.4 (5.3 to 11.0) |
| The visitor is bypassed: a `Vec` is one copy, and a `Bytes` shares the buffer | 15 (13 to 17) | 4.1 (3.5 to 4.6) |
| A `Vec` takes the buffer too | 7.3 (6.8 to 10.6) | 3.2 (1.8 to 4.1) |

The second row's `Bytes` looked like a regression, and was the allocator. The old encoding's 8 MiB buffers had raised
glibc's trim threshold for the rest of the process. Page faults, not copies, dominate here: with trimming off, the third
row was 6.0 against 4.1 ms. With a new buffer for each call, as a `Vec` always is, the final figures are 8.2 ms (6.8 to 8.5)
for `Vec<u8>` and 7.7 ms (6.3 to 8.7) for `Bytes`, against 63 and 10.1 ms before.

The bypass needs one `unsafe` cast from `T` to the visitor's value type. `castaway` does that safely for `Vec<u8>`, but
needs an `unsafe impl` for `Bytes`. 20,000 small structs take the same time as before: 9.6 against 9.7 ms.

The encoder reads the elements of a `Vec<u8>` through a probe of itself, which replaced a serializer of 48 lines. It still compiles to a
copy: 1 GB in vectors of 100 kB took 80 ms (77 to 82), against 71 ms for `Bytes`.
