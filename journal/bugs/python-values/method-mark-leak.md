# `tercet.method(Base.name)` exposed the method on every subclass

- **Found by:** a model that tested the Python package, which also noted the annotation.
- **Symptom:** A read-only subclass ran `delete_all`. Also, a parameter annotated `tercet.Context | None` got whatever its caller
  sent.
- **Cause:** The decorator marked the shared function, and compared annotations with three fixed spellings.
- **Fix:** It marks a copy, and resolves the annotation.
- **Test:** `crates/tercet-python/tests/test_values.py`: `test_marking_an_inherited_function_affects_only_that_class`,
  `test_caller_cannot_supply_the_context`.
