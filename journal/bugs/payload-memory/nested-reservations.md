# Reservations deadlocked with those of nested calls

- **Found by:** a model that tested authority and shared resources on real processes.
- **Symptom:** Two shards each reserved 16 MB and then read from the other. All 120 reads timed out.
- **Cause:** The outer handlers had filled the pools from which the inner ones reserve.
- **Fix:** While reservations wait, a handler that has awaited nested calls for 0.5 s loses its own. The driver sees the calls that the handler's task polls, and those of `with_context`.
  A minimum for inner reservations fails, since a host cannot tell them from outer ones. A release by age alone would end the limit for every slow handler.
- **Cost:** The result of such a handler is limited only like an unreserved one. A plain call in a spawned task or in Python is not seen.
- **Test:** `tests/api/reservations.rs`.
