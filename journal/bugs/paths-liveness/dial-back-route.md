# Gifts of a host behind NAT failed after a lost connection or a restart

**Found by** a model that tested the core behind a real gateway.

**Symptoms.** While a host replaced a lost connection, gifts in other partitions failed at once. After its machine had failed and restarted, they timed out.
With UDP, they failed if they arrived between a rebinding and the host's next packet.

**Causes.** A handshake waited for [the host's dial](nat-without-udp.md) only while another session had a connection. And its requests went to the session with the highest key,
which could belong to the earlier process. It also read the mapped addresses only at its start.

**Fix.** It also waits while a host that cannot be dialled has any session, and tries each new mapping. Requests use the session with the latest connection.

**Cost.** A gift of such a host that has died fails after `handoff_timeout`, not at once, until its session has expired.

**Tests.** `wait_for_the_dial_of_an_undialable_host_whose_connection_was_lost`, `start_a_session_through_a_nat_mapping_that_changes_during_the_handshake`
and `request_a_dial_in_the_session_with_the_latest_connection`.
