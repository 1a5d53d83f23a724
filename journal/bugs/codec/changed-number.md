# A float parameter changed a number

- **Found by:** a model that tested the Python package, as a lead.
- **Symptom:** `1e39` arrived as an infinite `f32`, and `2^53 + 1` as a rounded `f64`.
- **Cause:** Serde's visitors convert with `as`.
- **Fix:** The decoder refuses both. It cannot do so inside `flatten`, `tag` or `untagged`, where serde converts from its own
  buffer and does not reveal the target type.
- **Test:** `src/payload/tests.rs`: `float_does_not_overflow_and_does_not_round_an_integer`.
