# Each partition had all of `max_sessions`

Found by the model that tested authority. With 4 threads and `max_sessions = 32`, a host kept over 100 sessions.

**Cause.** Admission, and the closing of idle sessions, compared the limit with one partition's count. `max_queued_handshakes` was
applied in the same way.

**Fix.** The node counts its sessions. A partition without an idle session asks the others to close one. Partitions divide
`max_queued_handshakes` equally.

**Test.** `limit_the_sessions_of_all_partitions_together` and `limit_the_queued_handshakes_of_all_partitions_together`
