# The sources of Python message streams ran with the wrong context variables

- **Found by:** a model that tested the clients.
- **Symptom:** A blocking generator saw the defaults of its handler's variables, such as a tenant. When a reader closed its stream,
  `ContextVar.reset` in an async generator's `finally` raised `ValueError`, which skipped the rest of that block.
- **Cause:** A source's thread got no copy of the context. An async source was iterated in one task's context, and closed in another's.
- **Fix:** The thread runs in a copy, and an async source is closed in the context in which it ran.
- **Failed attempt:** A plain copy shared the creator's mutable `decimal` context, so a source changed the precision of other threads.
  A model that tested the fix found that (`test_blocking_source_has_a_decimal_context_of_its_own`).
- **Test:** `crates/tercet-python/tests/test_messages.py`: `test_blocking_source_has_the_context_variables_of_its_creator`,
  `test_source_is_closed_in_the_context_in_which_it_ran`.
