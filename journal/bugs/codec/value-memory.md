# Decoding into `Value` took 143 times the size of the payload

- **Found by:** a model that reviewed the journal.
- **Symptom:** One call of 16 MB raised the peak memory of its host by 2,178 MiB.
- **Cause:** One byte encodes a `Value` of 32 bytes, and an array of one element allocated four. Serde's buffer for `flatten`,
  `tag` and `untagged` has the same ratio.
- **Fix:** Arrays and maps are allocated at their length. A payload decodes at most 4,194,304 values without a static type, and a
  container's header is checked before its content. Arguments that a running handler keeps are its own memory, as typed ones are,
  and are charged only at their encoded size.
- **Cost:** A `Vec<u8>` over 8 MiB no longer decodes into an argument of type `Value`; `Bytes` does. Stricter limits refused
  [ordinary payloads](large-vector.md).
- **Test:** `src/payload/tests.rs`: `only_untyped_values_are_limited_in_number`.
