# An `untagged` argument counted its `Value` once for each variant

- **Found by:** a model that reviewed the fix of [buffered-value](buffered-value.md), which caused it.
- **Symptom:** An argument within the limit on untyped values was refused for exceeding it, if earlier variants of an `untagged`
  enum had the same field of type `Value`. With three variants, a third of the limit was left for bytes.
- **Cause:** `Value` counts the elements that it builds, also in a variant that serde then discards.
- **Fix:** The arguments are refused only if the payload itself exceeds the limit, including the bytes in serde's buffer.
- **Rejected:** Subtracting the elements in a destructor. With `Drop`, a `match` could no longer move out of a `Value`.
- **Test:** `src/payload/tests.rs`: `value_in_an_untagged_argument_counts_once`.
