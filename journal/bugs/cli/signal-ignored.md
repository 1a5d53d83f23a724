# `tercet call` ignored signals while it waited for a pipe

**Found by** a model that tested the operator's tools.

**Symptom.** It still ran 35 s after SIGINT and SIGTERM.

**Cause.** The command replaced the signals' default actions, and then blocked the thread that had to poll them.

**Fix.** Streams are written on the blocking pool. For every other blocking step, a task on the node's thread ends the
process 1 s after the signal, with the status of that step.

**Tests.** `exit_after_a_signal_while_a_pipe_is_full`.
