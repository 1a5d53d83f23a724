# Handoff of an object behind NAT

**Conclusion.** A recipient reaches a host behind NAT with a new session through the mapping of an existing one.

A masqueraded host connected to the recipient, and a handoff of its object still timed out after 10 s. The existing check passed
only because its host did not listen and its recipient had one partition. There were two causes:

- The host defers its first acknowledgement, so the recipient's session was unconfirmed, and might have been a replay.
- With several partitions, the reference belongs to the partition of the giver's session, and the host's session to another.

Moving the reference would break the rule that a reference never changes its partition. Asking the host to connect again does not
help, since its node ID selects the same partition. All partitions send from one port, however, so the NAT passes a first message
to the address of the existing session. The recipient tries that address after the advertised ones, and follows its changes.

The slowest of 16 first calls took 34 ms (33–36) with one partition and with four, of which 25 ms are the delay before a second
address. A host that reaches a recipient with several partitions only over TCP is still unreachable.
