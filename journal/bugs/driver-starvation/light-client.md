# An overloaded host refused a light client

- **Found by:** a model that reviewed the journal.
- **Symptom:** Among 500 heavy clients, one at a third of its share lost the second of every three calls, and a giver's lazy gifts
  failed with those calls.
- **Cause:** With that many sessions every call waits over 400 ms for its turn, and that alone caused a refusal.
- **Fix:** The host counts the calls that have waited so long, by caller. It refuses only those of a caller that asks for more
  than the mean caller has started, in calls and in time, and for more than 8.
- **Cost:** At the onset each heavy caller keeps up to 8 queued calls.
- **Test:** `tests/isolation/fairness.rs`: `overloaded_host_does_not_refuse_a_light_client`, and the tests of
  `src/driver/shares.rs`.
