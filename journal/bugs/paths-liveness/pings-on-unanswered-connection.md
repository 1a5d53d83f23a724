# A session without UDP kept an unanswered connection until its lease expired

Found by seed 9461 of `tercet-sim run --concurrent-streams`, once its fault could drop the bytes of any open connection. A session had dialled
again, and that connection dropped all bytes before its first answer. The session never replaced it, and all of its references broke.

**Cause.** The pool closed an unanswered connection a quarter of the lease after its last traffic. The session's own pings counted as traffic.

**Fix.** That time runs from the connection's opening.

**Test.** `replace_an_unanswered_connection_of_a_session_despite_its_pings`

Two other seeds of 12,000 failed. In 10153, a gift of a promise timed out because the promise's call took 12.7 s, between nodes with two
connections each and 3% loss. In 5068, a call with an argument of 400 KB ended after 55 s without having started (K136).
