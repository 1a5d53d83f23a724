# A new node served the sessions with the lowest keys

**Conclusion.** In a node's first 500 ms, every flow had the start time zero, so ties between equal transfers and the share of the oldest both went to the lowest session key.
The other sessions waited until those 500 ms had passed. A flow now starts at the time of its creation.

**Found as** the slowest of a series of 100 KB uploads, at 240 to 290 ms. A trace of the grants showed each flow's age to be that of the node. The late dials were a consequence: a session without
credit sends nothing that is worth a connection.

**Cause.** A new flow got its times from the reset after `IDLE_TIMEOUT`, which the clock had not reached.

With 32 workers, the slowest upload now takes 38 to 40 ms in three runs.

**Test.** In `serve_series_of_equal_transfers_in_turn_on_a_new_node`, one of ten sessions had completed all of the first 20 transfers.
