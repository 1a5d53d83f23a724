# Replayed first messages

**Conclusion.** A session replaces another, or a ticket, only once its initiator has answered.

A URI's credential does not expire, so a host answers a recorded first message again once its session has ended. That
runs no call, but it had two effects. It replaced the client's ticket. And at `max_sessions_per_peer`, its old
incarnation made the client's live session look obsolete, so 64 replays closed that session.

Both effects now wait for the initiator's first sealed packet, which a replay cannot produce.

| Option | Result |
|---|---|
| Remember every first message | Rejected: unbounded, and lost in a restart of the host |
| Refuse a new session at the limit | Rejected: replays, or frequent restarts, would lock the client out |
| Count unconfirmed sessions separately | Chosen. A node ID can hold twice the limit |
| Store every ticket at confirmation | Rejected: a second session that starts before the confirmation would need a full handshake |
| Defer only a ticket that would replace another | Chosen. A first contact and a resumption keep no additional state |

The rejected options were not built. `tests/promises/replays.rs` covers both effects.

## Sessions that are not confirmed yet

A genuine session is unconfirmed for one round trip. At first the oldest unconfirmed session was closed at the limit, so 64 replays in
that time closed it. The host cannot tell the two apart by their contents: clocks of different incarnations are not comparable.

| Option | Result |
|---|---|
| Never close a session that has consumed a certificate | Built and replaced: the lookup of a URI stayed exposed |
| Close it as `Idle`, so that the initiator repeats the lookup | Built, and failed its test: the reference is already open when the close arrives |
| Refuse the newer session | Not built: the same replays would fail every lookup |
| A cookie in a `Retry`, as in QUIC | Not built: it needs a new packet layout |
| Keep the newer one half-open | Chosen |

A half-open handshake has sent its response, and has no session until an authentic packet arrives. It costs a genuine initiator a ping
timeout and a round trip, and only beyond the limit. A partition keeps `max_queued_handshakes` of them for `handoff_timeout`, and answers
each only on the path of its first copy.

**A wrong answer on the way.** fe3304a created such a session as confirmed, since its initiator had answered. The session then trusted its first
message, and reported `NotExecuted` for a call that an earlier copy had run. It now reads that message as an unconfirmed session, and
the packet confirms it afterwards.

Near `max_sessions`, an idle session is now closed when the new one is confirmed, not when it arrives. An eighth of the limit
is left for unconfirmed sessions, and only beyond that can a replay close an idle one.
