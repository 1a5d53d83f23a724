# `Value` turned `Some(None)` into `None`

- **Found by:** a model that tested the client helpers.
- **Symptom:** A fallback variant changed a field of an unknown variant when it was sent on.
- **Cause:** `Value` had no form for `Some` around a null.
- **Fix:** The variant `Value::Some`.
- **Cost:** An exhaustive `match` on `Value` needs another arm.
- **Test:** `src/payload/tests.rs`: `value_is_sent_on_unchanged`.
