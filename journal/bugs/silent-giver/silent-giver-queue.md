# A gift waited 0.6 s for each queued call of its dead giver

Found by a model that tested the core. A giver queued 60 calls with a callback or an upload each, passed the reference on, and was
killed. The recipient's call timed out after 30 s. [An earlier fix](paused-giver.md) had caused it.

**Cause.** The host interrupted only the running call, and checked again after 625 ms.

**Fix.** While the giver is silent, each change of its session interrupts the call that has just started. The search for callbacks,
which visits every reference, still runs each 625 ms, but marks them, and a new call on a marked one ends at once.

A model that reviewed the fix found two more faults. Every queued handler now started cancelled, so 190 of 400 short writes that needed nothing
from the giver were skipped in effect. A handler is therefore cancelled only once it has itself run for 5 s; each queued handler that waits only for
its cancellation costs the gift that long. And a handler in `writable()` on a callback waited for the lease. That wait now ends like a call.
A new call on a callback also visited all earlier ones, which took 20 s of CPU for 50,000; it now visits only the new ones.

**Test.** `end_the_waits_of_all_queued_calls_of_a_silent_giver_at_once`, `cancel_only_the_handler_of_a_silent_giver_that_has_itself_run_for_the_timeout`
and `end_a_wait_for_capacity_on_the_callback_of_a_silent_giver`
