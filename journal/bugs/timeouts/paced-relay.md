# A relay that produced slowly timed out upstream

- **Found by:** a model that tested the fix for the [timers of idle relays](relayed-messages.md), which caused it.
- **Symptom:** A relay read one job and yielded its lines at a steady pace for over 30 s. The reader got every line on time, and then
  "no progress within its timeout".
- **Cause:** A sender passed no progress upstream while its source was pending. With a reader that keeps up, every poll ends so.
- **Fix:** Each chunk is followed by a report within 200 ms. An idle relay still has no timer.
- **Not changed:** A source that neither yields nor reads for a whole timeout loses its upstream, like any reader that stalls.
- **Test:** `tests/api/relays.rs`: `relay_that_produces_slowly_keeps_its_upstream`.
