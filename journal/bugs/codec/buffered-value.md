# A `Value` inside `tag`, `untagged` or `flatten` escaped the limit on untyped values

- **Found by:** a model that reviewed the fix of [large-vector](large-vector.md).
- **Symptom:** A `Vec<u8>` of any size up to the message limit was accepted for such an argument, and its handler kept 32 times that.
- **Cause:** Bytes in serde's buffer are not counted, because it is freed. The decoder does not see what is built from it.
- **Fix:** `Value` counts its own elements, and the arguments are refused afterwards if they exceed what any other `Value` may have.
  An error inside the visitor would have made `untagged` choose a later variant in silence.
- **Remains:** Another crate's untyped value in that position is bounded only by `max_message_bytes`, like a `Vec<u128>` (K492). Serde does not reveal what is built from
  its buffer, so a refusal or a charge of 32 times the size would also hit every [typed vector](large-vector.md) there.
- **Test:** `src/payload/tests.rs`: `value_in_a_buffered_argument_has_the_limit_of_any_other`.
