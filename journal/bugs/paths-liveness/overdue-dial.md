# Bulk data waited a second for a lost SYN

**Found by** the simulator's stampede seed 104, in which one transfer ended 0.7 s after all others.

**Cause.** Bulk data waited for its dial, and the kernel repeats a lost SYN only after a second. In that seed exactly one SYN was lost, and it was that of the late transfer's node.

**Fix.** After 200 ms and four round trips, the data uses datagrams until the connection opens.

**Test.** `send_bulk_data_in_datagrams_while_a_dial_is_overdue`.
