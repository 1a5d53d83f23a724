# A full node closed a healthy session

A lead of the model that tested authority. While another session's results kept a node above `max_buffered_bytes`, a session with 400 KiB
of small replies under way was closed, which broke all of its references.

**Cause.** Any growth of a session's frames beyond its guarantee, a 32nd of an equal share, closed it. That included replies, calls and
certificate records, which other limits already stop.

**Fix.** Only control frames, incomplete frames and records of dropped calls count for that rule. Replies close a session only if it has
acknowledged nothing for 5 s and holds more than an equal share of the whole limit.

**Test.** `keep_a_session_that_acknowledges_its_replies_while_another_fills_the_node` and
`close_only_the_silent_session_whose_replies_overfill_the_node`
