# `sys.exit` in an `async def` loader ended the host's event loop

- **Found by:** a model that tested the clients.
- **Symptom:** One holder's restoration stopped the host.
- **Cause:** The loader raised every exception outside `Exception` again.
- **Fix:** It shares [the rule of methods](exit-in-async-method.md).
- **Test:** `crates/tercet-python/tests/test_persistence.py`: `test_exit_in_an_async_loader_fails_only_its_load`.
