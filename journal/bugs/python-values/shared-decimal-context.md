# Python handlers shared one `decimal` context

**Found by** a model that tested the fixes of the Python package.

**Symptom.** Two overlapping `def` calls that each set their precision returned the same digits.

**Cause.** The fix of [object-ends-with-loop](../python-lifecycle/object-ends-with-loop.md) gave every handler the variables of the
thread that had hosted its object.

**Fix.** An object that is hosted outside an event loop gives its handlers no variables, as in 0.2.0. Of a task's
variables, each handler gets its own copy of the `decimal` context. It was first left shared, and a second model got the same wrong digits.

**Test.** `test_handler_of_a_blocking_program_shares_no_decimal_context` and
`test_handlers_of_a_task_start_with_its_decimal_context_and_do_not_share_it`.
