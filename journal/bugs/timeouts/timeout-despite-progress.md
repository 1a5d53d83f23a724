# `--timeout` ended a call that made progress

**Found by** a model that tested the operator's tools.

**Symptom.** An argument of 10 MB on a link of 2 Mbit/s timed out after 30 s.

**Cause.** The command used `with_timeout`, which is a fixed deadline for a large payload.

**Fix.** `--timeout` sets the node's `call_timeout`.

**Tests.** `outlast_the_timeout_while_a_large_argument_makes_progress`.
