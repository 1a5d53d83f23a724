# A starved host accepted no session, and stalled its gifts

- **Found by:** a model that reviewed the journal.
- **Symptom:** With 1.4% of a core and 400 calling clients, no handoff succeeded for 39 of 40 s.
- **Cause:** The host discarded every old first message while its socket had a queue. That queue grew to many seconds, because a
  lone call is never refused, so few callers backed off.
- **Fix:** After 2.1 s without draining the socket, first messages get one datagram in 16. After 1 s, a datagram over 1 s old
  needs a token of its source. Reading continues while most are discarded. Single runs of 200 gifts to unknown workers on a busy machine:
  with only the share for first messages, 9 succeeded; with more refusals and fewer probes as well, 3 (at 0.7% of a core); with 8
  tokens for each source, 200. Workers that had a session spent those on pings, and 26 of their gifts failed. With 4 tokens for a
  source that built the queue and 32 for a later one, no gift of either kind failed.
  [Stalled gifts](stalled-gifts.md) has the later changes to the tokens.
- **Cost:** The busy callers of such a host see packet loss, and may take it for suspect.
- **Test:** `tests/promises/starvation.rs`: `first_messages_keep_a_share_of_a_socket_that_keeps_lagging`,
  `busy_source_loses_its_old_datagrams_in_a_socket_that_keeps_lagging`.
