# `detach()` returned `Ok` for a call that the library had cancelled

Found by a model that reviewed the fixes. A handler called a silent giver's callback with a stream, and detached the call 5 ms later. The call had
already ended, with its stream, but `detach()` returned `Ok`, so the upload was lost in silence.

**Cause.** Such a call had got an error of its own, `SilentGiver`, which was missing from those that `detach()` returns. So was `PortClosed`.

**Fix.** It returns the error of every call whose wait the node has ended, whatever the reason.

**Test.** `return_the_error_of_a_call_that_a_silent_giver_or_closed_port_has_ended_before_it_is_detached`
