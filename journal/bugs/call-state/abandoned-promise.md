# The pipelined result of an abandoned call was `Failed`

A lead of the model that recorded histories. After a timeout, a cancellation or the end of the session, a pipelined reference without
calls of its own was `Failed`, although its call could still run and a gift of it could still work.

**Cause.** The state depended only on the calls that the reference itself had sent.

**Fix.** Without an answer from the callee, a promise and any reference that has issued a certificate are `Broken`.

**Test.** `report_the_promise_of_a_call_with_an_unknown_outcome_as_broken`
