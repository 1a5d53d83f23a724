# Replayed first messages

A URI's credential does not expire, so a host answers a recorded first message again once its session has ended. That
runs no call, but it had two effects. It replaced the client's ticket. And at `max_sessions_per_peer`, its old
incarnation made the client's live session look obsolete, so 64 replays closed that session.

Both effects now wait for the initiator's first sealed packet, which a replay cannot produce.

| Option | Result |
|---|---|
| Remember every first message | Rejected: unbounded, and lost in a restart of the host |
| Refuse a new session at the limit | Rejected: replays, or frequent restarts, would lock the client out |
| Count unconfirmed sessions separately, and close the oldest | Chosen. A node ID can hold twice the limit. A genuine session is exposed only until it is confirmed |
| Store every ticket at confirmation | Rejected: a second session that starts before the confirmation would need a full handshake |
| Defer only a ticket that would replace another | Chosen. A first contact and a resumption keep no additional state |

The rejected options were not built. `tests/promises/replays.rs` covers both effects.

## Not attempted

The cost of a first contact is unchanged: two agreements and a key on each side. A cache of static agreements, more
spare keys, starting the handler before the second agreement, and a handshake keyed by the certificate's MAC were
neither built nor measured.
