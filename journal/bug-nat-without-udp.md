# Gifts of a host behind NAT fail at a recipient with several partitions, without UDP (open)

Known from the journal. A masqueraded host had TCP sessions with a worker of four threads and with eight givers. 4 to 8 of their 8 gifts
timed out, while the worker's own calls to that host worked. The error is definite, and no call runs.

**Cause.** A reference belongs to the partition that received it, and can use only that partition's sessions. The others reach such a
host through the NAT's mapping, which passes only datagrams.

**Not fixed.** Three designs were compared on paper, and none was built:
- Move the reference to the session's partition. The application already holds its ID when a placeholder resolves.
- Let the host start a session with each partition. The host has no credential for that, and a first message is steered by its node
  ID so that replays meet.
- Let the host dial a connection on request, on which the recipient is the initiator. This is the only one that also helps an
  established session whose UDP becomes blocked, which the simulator excuses too. The pool and the handshake both assume that the
  initiator dials, so it is a new mechanism in each.

`max_partitions = 1` on the recipient avoids the bug.

**Test.** `gifts_of_an_undialable_host_without_udp_reach_every_partition` is expected to fail.
