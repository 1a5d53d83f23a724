# A stream or reference arrived as an integer

- **Found by:** a model that tested the client helpers.
- **Symptom:** In an `untagged` enum whose first variant was a newtype of `u64`, a stream arrived as that variant. A reference
  inside a newtype did not decode in a buffered type.
- **Cause:** The decoder presented an attachment as a newtype struct of a `u64`, and serde's buffer gives that to any newtype.
- **Fix:** An attachment is a map whose only key is eight nested newtype structs. A newtype passes a map on, and structs, enums
  and ordinary maps refuse that key. Only `deserialize_any` gets this form. The encoding is unchanged.
- **Test:** `tests/api/values.rs`: `buffered_reference_or_stream_arrives_only_as_itself`.
