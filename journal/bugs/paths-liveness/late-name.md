# A call to a killed host waited for its timeout, if that host's name had resolved late

- **Found by:** a model that tested the fix of [named-node-behind-nat.md](named-node-behind-nat.md) on real processes. The call ended after all of its 15 s, instead of 1.6 s after the kill.
- **Cause:** The holder resolved the name once for each session. The record of a node that has just started or moved is often missing or stale, and that node then counted as behind NAT for the whole session.
- **Fix:** While the peer's port is closed, each failed dial resolves the name again. A name that lists the peer's address makes the closed port the peer's own.
- **Cost:** One DNS query for each failed dial to a named host that seems to be behind NAT. If the record is gone by then too, calls still wait for their timeout.
- **Test:** `report_the_closed_port_of_a_host_whose_name_was_missing_or_stale_at_first`.
