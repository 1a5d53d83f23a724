# Dictionary keys with one hash stopped a Python host

- **Found by:** a model that tested the Python package.
- **Symptom:** One argument of 1.4 MB held the GIL for more than 30 s.
- **Cause:** Each insertion compared its key with all earlier ones, and a peer can choose the hashes of numbers and tuples.
- **Fix:** The conversion counts those comparisons, weighted by the size of the key, and fails past a budget that is linear in the
  size of the keys. It now follows the interceptors. `journal/bugs/python-values/colliding-probes.md` covers keys with different hashes.
- **Test:** `crates/tercet-python/tests/test_values.py`: `test_keys_with_equal_hashes_are_limited`.
