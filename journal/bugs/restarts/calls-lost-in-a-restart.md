# A planned restart loses calls that a shutdown completes

- **Found by:** models that tested restarts on real processes.
- **Symptom:** A restarting giver discarded 13 of 20 detached calls and the gift behind them. 620 of 1,000 downloads that a shard had deferred failed after 1.4 s of a grace period of 40 s.
- **Cause:** The grace period waited only for open streams, and the suspension only for incoming calls.
- **Fix:** The grace period waits for the calls that are under way in both directions, and then for the streams that are open by then. The suspension also waits for the delivery of
  detached calls, and of calls before a gift.
- **Cost:** A call that never ends uses up the grace period. Calls and streams that start during it still have only the suspension's 1 s.
- **Test:** `grace_period_serves_the_calls_that_have_arrived`, `restarting_giver_delivers_its_detached_calls`, `suspension_waits_until_the_detached_calls_of_the_node_are_delivered`
