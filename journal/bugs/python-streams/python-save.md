# Python's `save` kept a set-user-ID bit, and resolved its path late

- **Found by:** a model that tested the clients.
- **Symptom:** A peer's bytes became a set-user-ID program of root. After a `chdir`, the file appeared in another directory.
- **Cause:** The package had its own copy of `save`, which copied every mode bit and ran wholly on the runtime's thread.
- **Fix:** It makes the path absolute at once, and calls the library's `save`.
- **Test:** `crates/tercet-python/tests/test_streams.py`: `test_save_resolves_its_path_at_once_and_passes_on_no_special_mode`.
