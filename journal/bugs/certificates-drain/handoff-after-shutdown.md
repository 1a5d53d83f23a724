# A handoff and a local call outlived their node

Found by a model that tested the core. `ready()` never returned if the node shut down within 5 s of a gift of a killed host. A running local
call on a revoked gift never ended, or returned its cancelled handler's result as `Ok`.

**Cause.** A closing node skipped every reference that already had an error. Those waited for a timer, and a stopped node runs none.

**Fix.** It also ends their sent calls, and reports a handoff that waits for its start window as `Broken`. A revocation that
waited for a local handler had the same fault, and now ends as `LocalShutdown`.

**Test.** The three tests `end_a_*_when_its_node_closes` in `rpc/tests/drain.rs`.

**Failed attempt.** The handoff at first kept its own error. Histories take any `Broken` reference for a confirmed one unless its error is
`LocalShutdown`, so simulator seed 108996 reported a certificate that had worked twice, although its first presentation had been refused.
