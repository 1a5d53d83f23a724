# Python's errors repeated a misplaced key or URI

- **Found by:** a model that read the Python package.
- **Symptom:** `NodeKey.load(key_text)`, `load_uri(uri)`, `Node(uri)` and `unwrap_result(uri)` put the secret into their exception.
- **Cause:** The package builds these messages itself, and quoted the argument.
- **Fix:** The first three use the library's filter, and `unwrap_result` names only the type.
- **Test:** `crates/tercet-python/tests/test_node.py`: `test_error_repeats_no_misplaced_secret`.
