# Gifts from many givers exceeded the host's limit of sessions

Found by the model that tested authority. Of 200 gifts of one host from 200 givers, 64 worked, and 64 more broke after `ready()`.

**Cause.** So that an invalid certificate cannot fail a valid one, each giver's certificate started a handshake of its own while
none was complete. Nothing bounded their number. Lookups did the same every 250 ms while a host was silent.

**Fix.** A partition has at most four handshakes under way with one address of a host, and all partitions together at most half of
`max_sessions_per_peer`. Further capabilities wait for whichever ends first, which costs their first calls a round trip.

**Test.** `stay_within_the_hosts_session_limit_with_the_gifts_of_many_givers` and
`stay_within_the_hosts_session_limit_with_lookups_during_its_silence`
