# Suspicion came late on a long round trip

**Found by** a model that tested the core.

**Symptom.** With a round trip of 1.4 s, a silent host became `Suspect` after 4 s instead of 2.5 s.

**Cause.** A link pinged after 1 s of silence, and then waited for three round trips.

**Fix.** An awaited peer is suspect after 2.5 s. Above a round trip of 0.5 s, the first ping leaves earlier, and further ones follow every 0.25 s
without a wait for its answer, so that one loss does not make a live host suspect. Above 2 s, no answer can arrive in time, and the first ping
still gets one round trip, up to 3 s.

**Cost.** On such a path, a node that awaits an answer sends up to four pings a second instead of one.

**Tests.** The simulator's
`host_on_a_long_round_trip_is_suspect_only_after_a_silence_of_two_and_a_half_seconds`.
