# Suspicion comes late on a long round trip

**Found by** a model that tested the core.

**Symptom.** With a round trip of 1.4 s, a silent host became `Suspect` after 4 s instead of 2.5 s.

**Cause.** A link pings after 1 s of silence, and then waits for three round trips.

**Fix.** None yet. A bound of 2.5 s would leave one ping about one round trip, so a single loss would make a live host
suspect. docs/calls.md states the present bound.

**Tests.** `silent_host_is_suspect_in_time_on_a_long_round_trip` is expected to fail.
