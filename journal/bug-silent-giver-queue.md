# A gift waited 0.6 s for each queued call of its dead giver

Found by a model that tested the core. A giver queued 60 calls with a callback or an upload each, passed the reference on, and was
killed. The recipient's call timed out after 30 s. [An earlier fix](bug-paused-giver.md) had caused it.

**Cause.** The host interrupted only the running call, and checked again after 625 ms.

**Fix.** While the giver is silent, each change of its session interrupts the call that has just started. The search for callbacks,
which visits every reference, still runs each 625 ms, but marks them, and a new call on a marked one ends at once.

**Test.** `end_the_waits_of_all_queued_calls_of_a_silent_giver_at_once`
