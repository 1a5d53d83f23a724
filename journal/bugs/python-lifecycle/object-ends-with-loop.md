# A Python object ended with the event loop that hosted it

- **Found by:** a model that tested the Python package, which also noted the context variables.
- **Symptom:** Its `def` methods gave `OutcomeUnknownError` on a healthy reference. Also, all objects of a loop shared the context
  variables of the task that hosted the first.
- **Cause:** The loop's dispatcher owned the objects and served all their methods.
- **Fix:** The node owns the objects, each with its variables. Calls of `def` methods go to the node's thread, and only `async
  def` methods to the loop. A concurrent method therefore unblocks its queue after its first step, or a thread could overtake it.
- **Cost:** With all fixes of the handlers and of `await`, 64 concurrent echoes in flight gave 14,900 a second (8,800 to 26,600)
  against 21,400 (10,800 to 26,000) at 30d0515: the median and range of six alternating runs on three cores of a busy machine.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_object_outlives_the_event_loop_that_hosted_it`,
  `test_handler_has_the_context_variables_of_its_own_object`.
