# On Python 3.14, `@tercet.method` raised `NameError` for an unquoted forward reference

- **Found by:** a model that tested the clients.
- **Symptom:** `def get(self) -> Record` failed at import if `Record` was defined later in the module.
- **Cause:** `inspect.signature` evaluates lazy annotations.
- **Fix:** If that fails, they are read as text, which the package already handles for `from __future__ import annotations`.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_annotations_can_name_what_is_not_yet_defined`, on 3.14 or later.
