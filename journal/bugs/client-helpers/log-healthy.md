# Healthy nodes logged at `INFO`

Found by the model that tested operations. Hosts logged "refused a certificate or a lookup" for gifts of pipelined references that
worked, and each `Reconnecting` logged "cannot reconnect" when its own node shut down.

**Cause.** A callee refuses the certificate of a promise that it does not host, or no longer has. The recipient then continues with
its giver's answer. The attempt during a shutdown was treated like any other.

**Fix.** Neither is logged.

**Test.** `lines_name_both_nodes_and_do_not_repeat_for_each_attempt`
