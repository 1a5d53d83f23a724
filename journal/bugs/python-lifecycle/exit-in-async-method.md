# `SystemExit` in an `async def` method ended the host

- **Found by:** a model that tested the clients.
- **Symptom:** A caller's bad option for `argparse` stopped the process.
- **Cause:** Only `Exception` was caught, and asyncio passes `SystemExit` on.
- **Fix:** It fails only its call. A handler of SIGTERM may also raise it inside a method, so it is passed on if the traceback has
  a signal handler: a function with its caller's frame as an argument.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_any_exception_fails_only_its_call`,
  `test_signal_handler_can_exit_during_an_async_method`.
