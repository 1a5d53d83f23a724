# An array filled the fields of a struct by position

- **Found by:** a model that tested the client helpers.
- **Symptom:** A named tuple from Python arrived with two fields swapped.
- **Cause:** Serde's derived visitors accept a sequence.
- **Fix:** The decoder refuses an array for a struct or a struct variant. Inside `flatten`, `tag` and `untagged` serde decides.
- **Test:** `src/payload/tests.rs`: `named_fields_are_not_taken_by_position`.
