# Python values arrived different without an error

- **Found by:** a model that tested the Python package.
- **Symptom:** Two dataclass keys with the same fields became one entry, an `OrderedDict` lost its order, and a static method's
  first argument was replaced by its default.
- **Cause:** The receiver overwrote equal keys, the sender iterated over the underlying dictionary, and the first parameter was
  always taken for `self`.
- **Fix:** Sender and receiver refuse keys that would be equal. A subclass of `dict` is read through `items`. A static method has
  no receiver.
- **Test:** `crates/tercet-python/tests/test_values.py`: `test_keys_that_would_arrive_equal_are_refused`,
  `test_keys_that_are_equal_only_in_python_fail_the_call_or_stream`, `test_ordered_dictionary_keeps_its_order`,
  `test_decorated_method_gets_every_argument`.
