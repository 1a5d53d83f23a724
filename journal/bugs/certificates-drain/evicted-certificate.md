# A certificate survived the eviction of its giver

Found by the model that tested authority. A giver issued a certificate and shut down. It still worked after `evict`.

**Cause.** `evict` visited only live sessions, but an ended one keeps its certificate key.

**Fix.** It removes the keys of all of that node's sessions.

**Test.** `void_the_certificates_of_an_evicted_giver_whose_session_has_ended`
