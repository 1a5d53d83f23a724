# A large call that waited for memory was refused after 30 s, whatever its timeout

**Found by** a model that tested the core.

**Symptom.** 58 handlers of 33 s held a host's memory with arguments of 16 MB. Six more calls were refused after 30 s, although their
timeout was 600 s. Detached ones broke their references.

**Cause.** A node takes a wait for a deadlock if it serves no waiter for a time. That time was capped at `call_timeout`.

**Fix.** It is the payload's own timeout, which for a detached call is its retention.

**Cost.** A real deadlock lasts for that timeout too.

**Test.** `wait_for_memory_beyond_call_timeout_with_a_longer_timeout_or_a_detached_call`
