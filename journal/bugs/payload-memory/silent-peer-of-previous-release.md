# A silent peer of 0.3.0 keeps the memory of its payloads

**Found by** the model that wrote the pools, as K155.

**Symptom.** During a rolling upgrade, a healthy caller's large arguments waited for 30 s behind those of a paused caller. Release 0.3.0 served it within seconds.

**Cause.** Preemption had replaced the shrinking of unfilled buffers, but that release cannot repeat a payload.

**Fix.** The check that preempts shrinks the payloads of such a sender instead, if it is suspect and another session waits. The next byte takes the memory
back, unless the node then exceeds its limit. A detached call keeps its memory until its caller's port is closed, as in 0.3.0, since a refusal would break its reference.

**Rejected.** Shrinking at 5/8 of the limit without a waiter, as 0.3.0 does: that loses calls to give streams larger windows. Failing the payload at once: a
pause of a few seconds would then always lose it.

**Tests.** `free_the_unfilled_memory_of_a_silent_caller_without_preemption_and_complete_its_call` and the two after it.
