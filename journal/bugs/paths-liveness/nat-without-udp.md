# Gifts of a host behind NAT failed at a recipient with several partitions, without UDP

Known from the journal. A masqueraded host had TCP sessions with a worker of four threads and with eight givers. 4 to 8 of their 8 gifts
timed out, while the worker's own calls to that host worked. The error was definite, and no call ran.

**Cause.** A reference belongs to the partition that received it, and can use only that partition's sessions. The others reached such a
host through the NAT's mapping, which passes only datagrams.

**Fix.** A handshake with a host that has started a session, from an address that it does not advertise, asks for a connection once
its own dial has had 250 ms. The request travels in that session. The host dials the address that it has dialled before, and names the
handshake in the first packet. From then on both nodes treat the connection as if the initiator had dialled it. It is one more
candidate in the race of addresses, so the certificate is presented once, and the response authenticates the host as before.
The responder of such a session also renews the lease, since only it can replace a lost connection.

**Rejected on paper.**
- Moving the reference to the session's partition. The application already holds its ID when a placeholder resolves.
- Letting the host start a session with each partition. That needs a new credential, and the recipient must choose between the two
  sessions before it knows whether its own handshake will work.

**First attempt.** The first packet had 9 bytes, and the listener reads 11 before it chooses a partition. It now names the host too.
A second model found that new gifts failed again once only a dialled-back session remained, since only accepted sessions carried
requests. Every session whose peer is not directly reachable now does, and a host dials one address at most 16 times a second.

**Cost.** Such a handoff took up to 0.5 s in the reproduction. While the host's session has a connection, a closed port no longer
ends a handshake at once.

**Tests.** `gifts_of_an_undialable_host_without_udp_reach_every_partition`,
`session_that_a_host_has_dialled_back_carries_the_requests_of_other_partitions`.
