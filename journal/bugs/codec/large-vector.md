# A `Vec<u8>` over 8 MiB no longer arrived in a tagged enum or an untyped result

- **Found by:** a model that tested the fix of [value-memory](value-memory.md).
- **Symptom:** Such a value inside `tag`, `untagged` or `flatten` was `InvalidArguments`. As a result for Python or `tercet call`, it
  was lost after its method had run. Release 0.2.0 accepted both, up to `max_message_bytes`.
- **Cause:** Its bytes counted against the limit on untyped values everywhere.
- **Fix:** They count only in an argument that keeps them untyped, where a peer can make many handlers hold 32 times their size.
  Serde's buffer is freed before the handler starts, and a result is decoded only when its own program awaits it.
- **Not possible:** A compact form in serde's buffer: `Vec<u8>` does not accept buffered binary data.
- **Cost:** Decoding such a payload takes 32 times its size: 512 MiB at the default limit of a message.
- **Test:** `tests/api/values.rs`: `large_byte_vector_arrives_in_a_tagged_argument_and_an_untyped_result`.
