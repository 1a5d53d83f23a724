# A host expired calls up to 270 ms before their deadlines

**Symptom.** Under random faults, 7 of 1.1 million calls with short timeouts were `Expired` 2 to 270 ms before their deadlines.

**Cause.** A host dated a call by the arrival of the current packet and by the latest reading of the caller's clock. Those belong to
different packets if a datagram is stale, if it fills a gap before later bytes, or if it carries a wormhole. A datagram that had waited in
the socket then made the call look older by that wait.

**Fix.** `convert_peer_time` pairs the reading with its own packet: with the arrival time if the current packet has brought it, and otherwise with
the time at which that packet was read. A call that is newer than the reading counts from now, since the caller's clock may have stopped in between.

**Test.** `keep_the_deadline_of_a_call_whose_datagrams_are_read_out_of_order`.
