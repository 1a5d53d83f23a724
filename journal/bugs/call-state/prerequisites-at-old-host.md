# A host of 0.3.0 ran calls behind a refused nested call

- **Found by:** a model that compared the guarantees with the code (K195).
- **Symptom:** The later calls of a handler ran without its [dropped pipelined call](dropped-nested-call.md).
- **Cause:** That release ignores prerequisites.
- **Fix:** The holder keeps a dependent call until the answers if the session has no features, which every later release offers. After a refusal, a call that the holder cannot refuse itself
  is sent with an overlong method name, which 0.3.0 refuses. Truncating the reference instead broke it for all of its users (simulator seed 306). The rest of K195 is in the code of 0.3.0: its host [offers no result to an ended session](pipeline-of-ended-session.md), and its
  caller's `Release` at a shutdown is the frame with which every release gives up a promise.
- **Cost:** With such a host, or during a first handshake, a dependent call and the calls behind it wait for the prerequisite's answer.
- **Test:** `withhold_a_dependent_call_from_a_host_that_ignores_prerequisites`. It masks all features of the host, and runs no process of 0.3.0.
