# A starved host delays the first calls of some gifts (open)

- **Found by:** a model that reviewed the journal.
- **Symptom:** With 1.4% of a core and 400 calling clients, 112 to 154 of 200 confirmed gifts waited over 5 s for their first
  result, and 41 to 86 handoffs timed out.
- **Cause:** The socket's queue. After the changes of [the session lockout](bug-session-lockout.md), a source whose first datagram
  arrives at the onset counts as a busy one, and loses its retransmissions. Other causes of the remaining delays were not traced.
- **Fix:** Partial. In three runs each no handoff or call failed, but 22 to 37 gifts of known workers and 6 to 21 of unknown ones
  waited over 5 s; the longest job took 10.1 s. The last pair of runs, with 23 and 6, discards from 1 s of lag instead of 2.1 s.
  With [the rule for detached calls](bug-shed-detached-call.md), one run had 2 such gifts of known workers, and a longest job of 22 s.
- **Test:** `src/driver/intake.rs`: `light_source_at_the_onset_keeps_its_datagrams` is expected to fail.
