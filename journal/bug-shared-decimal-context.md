# Python handlers shared one `decimal` context

**Found by** a model that tested the fixes of the Python package.

**Symptom.** Two overlapping `def` calls that each set their precision returned the same digits.

**Cause.** The fix of [object-ends-with-loop](bug-object-ends-with-loop.md) gave every handler the variables of the
thread that had hosted its object.

**Fix.** An object that is hosted outside an event loop gives its handlers no variables, as in 0.2.0. Those of a task
are still shared, as they are with `asyncio.to_thread`.

**Test.** `test_handler_of_a_blocking_program_shares_no_decimal_context`.
