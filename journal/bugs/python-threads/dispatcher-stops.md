# An attribute that hid a method stopped every Python object of the node

- **Found by:** a model that tested the Python package.
- **Symptom:** Every later call timed out on a healthy reference.
- **Cause:** The dispatcher looked the method up outside any `try`.
- **Fix:** The look-up and the conversion of arguments belong to the handler, where an exception refuses that call.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_attribute_that_hides_a_method_fails_only_its_call`.
