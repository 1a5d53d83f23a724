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

## Sessions that are not confirmed yet

A genuine session is unconfirmed for one round trip, and 64 replays in that time closed it. The host cannot tell the two
apart by their contents: clocks of different incarnations are not comparable. It can by their effects. A session that has
consumed a certificate is no replay, so it is never closed for a newer one. Any other has run no call.

The lookup of a URI stays exposed. Closing its session as `Idle`, so that the initiator repeats the lookup, was built and failed
its test: the confirmation leaves with the response, so the reference is already open when the close arrives. Refusing the
newer session instead would let the same replays fail every lookup.

Near `max_sessions`, an idle session is now closed when the new one is confirmed, not when it arrives. An eighth of the limit
is left for unconfirmed sessions, and only beyond that can a replay close an idle one.
