# Reordering without loss failed 97% of the handoffs behind large calls

**Found by** a model that checked recorded histories. Seed 119737 of the simulator showed a part of it.

**Symptom.** Each packet was delayed by 1 to 3 ms on an unlimited link. About 1,730 of 1,777 handoffs behind calls of 200 KB timed out, and the
host received 57 of 357 MB. In the seed, a session sent 1.3 MB at 85 KB/s in datagrams, and never asked for a connection.

**Cause.** Every gap was a loss at once. It halved the sender's window, and lowered the transfer rate of both nodes. A backlog of under 256 KiB
stayed in datagrams, however slow those were.

**Fix.** A receiver knows a reordered datagram by its packet number, and measures how late it is. It reports a gap only once that has lasted
for the highest recent lateness plus a quarter, at most a round trip or 15 ms (RFC 8985). After losses, a backlog of more than eight windows asks
for a connection. That second rule also shortened the slowest gift under [short pauses](short-pauses.md) from 6 to 10 s to about 2 s.

**What failed.** Counting every incoming loss only when its repair arrives is exact, but a round trip later. It is used only while there is reordering.

**Cost.** The links of a partition share the window, so one peer's reordering delays the repairs of the others by up to that limit.

**Tests.** `repair_a_loss_but_no_reordering_once_a_datagram_was_late` and `move_a_short_backlog_to_a_connection_if_losses_slow_its_datagrams` in
`rpc/tests/links/recovery.rs`, and `reordering_is_no_loss` in the simulator.
