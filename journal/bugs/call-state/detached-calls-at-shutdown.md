# A shutdown discarded detached calls, and reported clean

Found by a model that tested the core. Of 500 detached calls behind a backlog of 33 s, 203 never ran, and the shutdown returned at once
with a clean report.

**Cause.** A drain counted only the calls without an outcome. A detached call gets one at its deadline, although it must still run.

**Fix.** An unsent call that is kept beyond its deadline delays the drain until it is sent, and its session until it is acknowledged. A detached
call with the default timeout delays it until its answer, or until the host has cancelled its handler at that timeout.

A model that reviewed the fix found that an acknowledgement is not enough for a call that was sent through an unconfirmed gift, which the host
discards if its holder leaves before it has accepted. Such a call now delays the drain until an `Accept` is sent.

**Rejected.** Waiting for the answer of every detached call: a handler that hangs after its own deadline would block `drain()` for ever.

**Test.** The two tests `delay_a_shutdown_until_a_detached_call_*` and
`run_a_detached_call_on_an_unconfirmed_gift_whose_holder_shuts_down_after_its_deadline` in `rpc/tests/drain.rs`.
